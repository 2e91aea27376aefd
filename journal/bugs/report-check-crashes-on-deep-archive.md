# report-check-crashes-on-deep-archive
- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** an archive with folders 1,200 deep ended `keel check` with a traceback. It named no revoked package, and left its scratch folder.
- **Cause:** Python 3.11 deletes a tree by recursion.
- **Fix:** a member that lies more than 256 folders deep, with links followed, is unread. See [the design](../check-all-clears.md).
- **Test:** `tests/ecosystems/test_layers.py::test_very_deep_folders_are_unread_and_hide_nothing`.
- **Cost:** each member's folder is resolved. Not measured.
- **Attempt to break it:** An independent tester checked layers with 1,900 folders, loops of links, chains of 1,500
  links, and links that lead through other links. None crashed or passed. A member below the long chain ends the
  unpacking, with exit 1.
