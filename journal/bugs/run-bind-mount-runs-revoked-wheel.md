# run-bind-mount-runs-revoked-wheel

- **Found by:** an independent tester
- **How it showed:** In a sandbox that mounted the project at another path, Python imported a revoked package.
- **Cause:** `realpath` resolved `/proc/PID/root`, so none of the RECORD's files seemed to lie in the environment.
- **Fix:** A path through that link is left as it is.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_project_is_judged_where_a_sandbox_has_mounted_it
- **Attempt to break:** An independent tester tried it, and it held.
