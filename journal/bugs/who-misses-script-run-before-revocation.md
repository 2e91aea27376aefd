# who-misses-script-run-before-revocation

- **Found by:** an independent tester
- **How it showed:** A package's `postinstall` had run when it was revoked. The answer was complete, and had the machine only under `refused`.
- **Cause:** `RunReporter._read` subtracts what was denied or stopped from what was taken.
- **Fix:** The report keeps what the gate has allowed an installer to take, and no later stop takes that back. The machine is listed as both installed and refused. It costs one set intersection for each verdict during an install, which was not measured.
- **Test:** tests/installers/test_reported_machines.py::test_a_machine_whose_install_has_run_a_script_before_the_stop_is_named
