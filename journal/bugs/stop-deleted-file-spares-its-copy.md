# stop-deleted-file-spares-its-copy

- **Found by:** an independent tester of the fixes to writes and to the client
- **How it showed:** Upstream deleted a listed file, which was then revoked or named by a feed. An admitted copy under another name still installed. 0.3.0 stopped it.
- **Cause:** The fix of stop-stated-hash-erases-own-package threw the stated digest away, and counted on a download.
- **Fix:** The digest is kept aside, and is held if the file cannot be had. See [When the file cannot be had](../stopping-bytes-by-a-late-digest.md#when-the-file-cannot-be-had).
- **Test:** `tests/intake/test_stated_digests.py::test_a_copy_is_held_if_upstream_has_deleted_the_stopped_file` and `test_a_false_hash_gives_way_to_the_files_own`
- **Cost:** A false hash for a file that upstream does not serve holds a sound package until a person releases it. A file with a false hash is downloaded twice. The copy still installs until intake has tried.
- **Attempt to break it:** An independent tester revoked a file with a false stated hash during 10 s of 503s. Intake never asked for it again, so its true bytes went on installing under another name: stop-outage-keeps-false-digest.
