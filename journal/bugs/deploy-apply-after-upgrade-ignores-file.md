# deploy-apply-after-upgrade-ignores-file

- **Found by:** an independent tester of the fixes
- **How it showed:** In a folder from 0.6.0, `--apply` made none of the file's changes to the stores, and exited 0.
- **Cause:** Without a note of the last file, every difference was taken for one by `keel admin`.
- **Fix:** The dates of the folder's files tell whether `--apply` came last. If that is not known, or a store would go, it exits 1 and names `set-stores`.
- **Test:** tests/cluster/test_apply.py::test_only_what_the_file_has_changed_of_the_stores_is_applied
