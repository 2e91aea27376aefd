# restore-refused-where-backup-fits

- **Found by:** an independent tester
- **How it showed:** A restore onto the disk that the backup came from, which had been 96% full, failed for lack of space.
- **Cause:** A restore and the repair of missing blobs keep the reserve that is meant to stop new files.
- **Fix:** None yet. It is [open](../open/restore-refused-where-backup-fits.md).
- **Test:** tests/known_bugs/test_remainders.py::test_a_backup_is_restored_to_the_nearly_full_disk_that_it_came_from, which is expected to fail
