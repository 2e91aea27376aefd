# run-own-cache-gives-unlisted-wheel

- **Found by:** an independent tester
- **How it showed:** From a cache that a script names, Poetry without a lockfile took an unlisted wheel. Wheels that were built there, and npm's tarballs from plain addresses, were judged only for stops.
- **Cause:** Only what was marked as a registry's download was vetted.
- **Fix:** A built wheel counts as the sdist that lies or is noted beside it. Any other archive there counts as a download, unless the project takes it from git or its reader has just written it.
- **Cost:** Not measured.
- **Test:** tests/installers/test_own_caches.py::test_a_cached_wheel_that_no_lockfile_names_counts_as_its_download, and the test after it
- **Attempt to break:** An independent tester only read it.
