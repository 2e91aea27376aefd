# install-undo-forgets-what-it-puts-back

- **Found by:** an independent tester
- **How it showed:** With the old lockfile, `keel install --ignore-scripts` exited 1 for an environment that had been put back.
- **Cause:** The commit saves the new tree's receipt, and the undoing restores only files.
- **Fix:** After an undoing, the packages whose origin was known before the commit get their receipts again.
- **Test:** tests/install/test_undoing.py::test_an_environment_that_is_put_back_counts_as_before
