# who-misses-script-run-before-revocation

- **Found by:** an independent tester
- **How it showed:** A package's `postinstall` had run when it was revoked. The answer was complete, and had the machine only under `refused`.
- **Cause:** `RunReporter._read` subtracts what was denied or stopped from what was taken.
- **Fix:** None yet. It is [open](../open/who-misses-script-run-before-revocation.md).
- **Test:** tests/known_bugs/test_remainders_reports.py::test_a_machine_whose_install_has_run_a_script_before_the_stop_is_named, which is expected to fail
