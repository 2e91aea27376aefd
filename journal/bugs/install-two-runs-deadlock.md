# install-two-runs-deadlock

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Two runs in one repository waited for ever.
- **Cause:** Each kept its first lock while it waited for a second.
- **Fix:** A run that meets a lock releases all of its own, and waits at most `--timeout` ([design](../sequences-of-installs.md#locks)).
- **Test:** `tests/install/test_turns.py::test_an_install_that_waits_holds_no_other_tree`. It was not seen to fail without the fix, since no lock was held through a script then. The first case, 20 rounds of two runs, now ends.
- **Cost:** A run that has waited for `--timeout` now fails.
- **Attempt to break it:** An independent tester read the locks and started installs side by side, from a script and outside of one, and found install-scripts-own-installs-overlap.
