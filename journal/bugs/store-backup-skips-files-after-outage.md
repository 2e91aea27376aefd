# store-backup-skips-files-after-outage

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After an outage of 4 s the backup exited 0, and lacked 29,405 of 130,000 files.
- **Cause:** It took an empty list of remembered missing blobs for a whole copy, and that list stops at
  100,000.
- **Fix:** It counts every file on its disk, and goes on while rounds gain
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_backup_counts_more_missing_files_than_a_replica_remembers
  (with that limit lowered)
- **Cost:** One more pass over the catalog. Not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
