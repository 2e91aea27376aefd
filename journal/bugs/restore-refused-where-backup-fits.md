# restore-refused-where-backup-fits

- **Found by:** an independent tester
- **How it showed:** A backup did not restore onto the 96% full disk that it had come from. It came with [the check for room](../room-for-an-entry.md).
- **Cause:** Restores, repairs and backups kept the share of the disk that uploads leave for revocations.
- **Fix:** Only a running replica keeps it.
- **Test:** tests/faults/test_full_replicas.py::test_a_backup_may_take_the_share_that_uploads_leave
- **Cost:** A replica that returns with an empty disk still stops copying at that share, and `keel status` says that it lacks files.
- **Status:** Only narrowed. [Still open](../open/restore-refused-where-backup-fits.md): a replica that returns empty stops copying at that share.
