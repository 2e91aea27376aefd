# install-kill-orphans-old-files

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After a kill in an upgrade, a revoked release's `.pth` file stayed for good.
- **Cause:** Each RECORD was removed before the files that it lists.
- **Fix:** The list of old and new files is synced first, and the next run removes those that no package has ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_environments.py::test_a_kill_leaves_no_file_that_no_package_lists`
- **Cost:** Two syncs for each change of an existing environment, and a new file format.
- **Attempt to break it:** An independent tester switched between two real projects under uv and pip, with kills at renames. The packages' files equalled the installer's at the end.
