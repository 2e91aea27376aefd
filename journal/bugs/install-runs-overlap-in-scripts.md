# install-runs-overlap-in-scripts

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A second run deleted a package that the first one's script was building.
- **Cause:** The lock was given up before the installer ran.
- **Fix:** It is held until the last script has ended, also when the whole install is handed over ([design](../sequences-of-installs.md#locks)).
- **Test:** `tests/install/test_turns.py::test_a_tree_is_locked_until_the_last_script_has_ended`
- **Cost:** A run that has waited for `--timeout` now fails.
- **Attempt to break it:** An independent tester read the locks and started installs side by side, from a script and outside of one, and found install-scripts-own-installs-overlap.
