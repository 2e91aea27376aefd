# check-passes-unhashed-entry-by-name

- **Found by:** a review of the specifications and the journal.
- **How it showed:** `keel check` exited 0 for a locked or required release with no hash that the catalog could not tie to a file, and for an sdist or npm tarball inside an sdist, although their digests were revoked.
- **Cause:** The first was only named as skipped. An sdist was searched only if it held a wheel or an installed package.
- **Fix:** Such an entry leaves the check incomplete, as one with a hash does, unless upstream has said that there is no such release. Every archive inside an sdist or a wheel counts by its digest.
- **Still open:** An unpacked package inside an sdist has no digest, so a stop finds it only if the catalog lists that wheel. To call each unlisted one unknown would fail every sdist with test data or vendored code.
- **Test:** tests/install/test_check_agrees.py::test_an_entry_with_no_hash_that_the_catalog_lacks_leaves_the_check_incomplete and test_an_archive_inside_an_sdist_counts_by_its_digest
- **Cost:** Those entries need `--allow-unknown-files`, as on a cluster with no upstream that lacks them.
