# run-short-option-opens-index
- **Found by:** an independent tester of the fixes to the agent's proxy.
- **How it showed:** an installer that keel does not know got a revoked wheel from the index that it named with `-i`.
- **Cause:** `-i` and `-f` counted only for known installers.
- **Fix:** they count for every program but curl. See [the design](../passing-on-requests.md).
- **Test:** tests/installers/test_passing_on.py::test_an_unknown_installers_short_option_names_a_source
- **Cost:** another program's request to an address after `-f` or `-i` is decrypted before it is passed on.
- **Attempt to break it:** an independent tester had wget fetch a revoked tarball with `-i`, which failed as it should, and read the code. No unknown installer was run.
