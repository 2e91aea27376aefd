# report-check-passes-archive-in-archive
- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A layer with a revoked sdist or npm tarball gave exit 0.
- **Cause:** Inner archives were named as skipped, and never opened.
- **Fix:** The archive is unpacked and searched as a folder. See [the design](../check-all-clears.md).
- **Test:** tests/ecosystems/test_layers.py::test_an_archive_has_the_packages_of_its_folder
- **Cost:** Archives that are no package are read twice, and written to the temporary folder. Not measured.
