# install-hangs-under-flock-of-the-project

- **Found by:** an independent tester.
- **How it showed:** `flock . keel install` never ended in a project that keel builds. It came with a fix since 0.6.0.
- **Cause:** The build took an flock on the project's folder, which the command's own parent held.
- **Fix:** The build takes a record lock on the folder, which no flock conflicts with. A folder takes only read locks, so a build goes on once its lock is the only one, and otherwise lets go and tries again. uv's lock file alone would not do, since installs with different TMPDIRs would build at once.
- **Test:** tests/install/test_build_hooks.py::test_the_users_own_lock_on_the_project_does_not_hold_up_its_build
- **Cost:** A build that waits for another polls, and may start 0.15 s late. That wait has no time limit, like a build itself.
