# run-zipapp-runs-bundled-revoked

- **Found by:** an independent tester
- **How it showed:** A zipapp that starts with a `#!` line ran the revoked package inside it below the gate.
- **Cause:** The gate knew an archive only by its first bytes.
- **Fix:** A script that ends as a zip does is an archive too.
- **Cost:** The gate reads the end of each script that is opened. Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_zipapp_with_a_launch_line_runs_no_stopped_package
- **Attempt to break:** An independent tester tried it, and it held.
