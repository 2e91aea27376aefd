# run-outage-copy-is-not-noted

- **Found by:** an independent tester
- **How it showed:** In an outage, one command restored a cache over an earlier version of a package, and the next ran the revoked version.
- **Cause:** Only a package whose folder the command has made, or that it has used, is noted.
- **Fix:** None yet. It is [open](../open/run-outage-copy-is-not-noted.md).
- **Test:** tests/known_bugs/test_remainders_outages.py::test_what_is_copied_over_a_package_does_not_run_in_the_next_command, which is expected to fail
