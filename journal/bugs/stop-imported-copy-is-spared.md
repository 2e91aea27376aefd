# stop-imported-copy-is-spared

- **Found by:** an independent tester
- **How it showed:** An imported tarball whose `package.json` named a revoked release was still delivered.
- **Cause:** The inner name was noted only for upstreams' files.
- **Fix:** It is noted for imports too, and when a client has to read the archive itself.
- **Cost:** None.
- **Test:** `tests/intake/test_whole_advisories.py::test_an_imported_copy_is_stopped_with_the_release_that_it_names`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
