# install-leftover-staging-refuses-all

- **Found by:** an independent tester.
- **How it showed:** After one upgrade over another user's bytecode, every install failed.
- **Cause:** Each had to delete the last one's staging folder.
- **Fix:** What cannot be deleted is renamed, and each later install tries again.
- **Cost:** Such files stay in a hidden folder until their owner deletes them.
- **Test:** tests/install/test_whole_or_undone.py::test_another_users_bytecode_holds_up_no_install
- **Attempt to break:** An independent tester tried it, and it held.
