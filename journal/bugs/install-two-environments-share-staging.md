# install-two-environments-share-staging

- **Found by:** an independent tester.
- **How it showed:** An install into `venv` deleted what one into `.venv` had staged, and that one said "Verified".
- **Cause:** Both used one staging folder.
- **Fix:** The folder has the root's exact name, and the commit checks that it is still the one that was made.
- **Cost:** None.
- **Test:** tests/install/test_whole_or_undone.py::test_staged_files_are_not_lost_unnoticed
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
