# deploy-apply-undoes-set-stores

- **Found by:** an independent tester
- **How it showed:** An `--apply` that added a mirror put back a store that `set-stores` had replaced.
- **Cause:** The file's stores were taken whole.
- **Fix:** The folder notes the last file's stores, and only the difference is applied and named. Where 0.6.0 has added a store and left no note, [the first `--apply` may refuse](deploy-apply-after-upgrade-ignores-file.md).
- **Test:** tests/cluster/test_apply.py::test_only_what_the_file_has_changed_of_the_stores_is_applied
