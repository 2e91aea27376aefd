# install-erases-users-modules

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Hand-made modules in pnpm's `node_modules` and in a `file:` folder's were deleted, with exit 0.
- **Cause:** `ExistingTree.update` took all that it did not expect for a stray.
- **Fix:** Outside of what the installer empties, only what keel or an installer made is removed. Anything else stays, or the install is handed over ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_modules.py::test_what_the_installer_keeps_of_the_users_is_kept`
- **Cost:** Such a project installs at its installer's speed.
- **Attempt to break it:** An independent tester put a module and a file in pnpm's `node_modules`, under pnpm 10 and 12. Both stayed. Since the install then goes to pnpm, an edit to another package stays too, with exit 0 and without "Verified".
