# run-stop-evicts-package-of-same-size

- **Found by:** an independent tester
- **How it showed:** After a stop, `npm ci --offline` lacked a valid tarball of the same size.
- **Cause:** Cached archives were told apart by size alone.
- **Fix:** One of the same size is hashed.
- **Cost:** Not measured.
- **Test:** tests/installers/test_eviction.py::test_a_tarball_of_the_same_size_stays_in_the_cache
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
