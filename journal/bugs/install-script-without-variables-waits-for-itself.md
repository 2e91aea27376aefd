# install-script-without-variables-waits-for-itself

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** A project's script that cleared its environment and ran `keel install` waited for the outer install, until the timeout failed both.
- **Cause:** Only a variable told it that the holder of the lock had started it.
- **Fix:** Without the variable, it takes that of its nearest ancestor ([design](../sequences-of-installs.md#locks)).
- **Test:** `tests/install/test_turns.py::test_a_script_can_run_keel_install_in_its_own_project`
- **Cost:** Two reads of `/proc` for each ancestor, not measured.
- **Attempt to break it:** An independent tester ran such an install from a pnpm project's script, with and without an agent, and found nothing.
