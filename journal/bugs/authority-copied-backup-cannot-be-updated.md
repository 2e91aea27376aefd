# authority-copied-backup-cannot-be-updated

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A backup that was moved with its links followed could never be updated.
- **Cause:** `current` was then a folder.
- **Fix:** The link is put right first ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_backup_may_be_copied_without_its_links_and_made_read_only
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
