# authority-withdrawn-restore-passes-damaged-backup

- **Found by:** an independent tester
- **How it showed:** After a restore had given way, a backup with a damaged catalog was accepted with any older catalog.
- **Cause:** The merge copied the restore's line under a version far above the cluster's, so it stayed the newest.
- **Fix:** A merged line's version is at most that of the merge. A backup notes no line above its own version, which covers catalogs that have such a line already. There it stays on top of `keel log`.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_no_line_of_the_other_history_stays_above_later_writes
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
