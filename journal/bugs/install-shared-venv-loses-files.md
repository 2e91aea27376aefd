# install-shared-venv-loses-files

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Two checkouts with links to one environment installed at once, and it lacked files.
- **Cause:** The folder around the link was locked.
- **Fix:** The lock is on the tree's real place ([design](../sequences-of-installs.md#locks)).
- **Test:** `tests/install/test_turns.py::test_an_environment_is_locked_at_its_real_place_and_its_neighbours_are_not`
- **Cost:** A run that has waited for `--timeout` now fails.
- **Attempt to break it:** An independent tester read the locks and started installs side by side, from a script and outside of one, and found install-scripts-own-installs-overlap.
