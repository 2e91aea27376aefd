# authority-merge-opens-restricted-prefix

- **Found by:** an independent tester
- **How it showed:** A prefix that only a late mirror knew as restricted stayed open, if another had been restricted since the restore.
- **Cause:** All restrictions are one setting, which was taken whole.
- **Fix:** They merge by prefix. Where both histories changed one, the stricter stands and `keel status` names it. See [how settings merge](../how-settings-merge.md).
- **Test:** tests/authority/test_merged_settings.py::test_restrictions_merge_by_prefix
