# authority-backup-called-broken-by-revocations

- **Found by:** an independent tester of the operator's tools
- **How it showed:** `keel backup` of a healthy cluster exited 1 with "not whole" while new files were being revoked.
- **Cause:** Files that were revoked after the catalog had been copied counted as lost.
- **Fix:** The last round asks the leader, and a revoked file is no loss ([design](../what-an-older-copy-may-decide.md#files-that-a-backup-cannot-get)).
- **Test:** tests/cluster/test_backups.py::test_files_that_are_revoked_while_they_are_copied_leave_a_backup_whole
- **Cost:** One request for each file that the last round lacks.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
