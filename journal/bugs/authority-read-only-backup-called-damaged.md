# authority-read-only-backup-called-damaged

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A sound, read-only backup was called damaged.
- **Cause:** It was audited in place, and LMDB opens for writing.
- **Fix:** A copy is audited, and files are copied without their modes
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_backup_may_be_copied_without_its_links_and_made_read_only
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
