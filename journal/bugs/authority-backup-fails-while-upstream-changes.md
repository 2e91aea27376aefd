# authority-backup-fails-while-upstream-changes

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Every backup failed while one upstream project gained files.
- **Cause:** Each attempt wanted the upstream's page that its version named, and that had been replaced.
- **Fix:** Such pages are copied but not counted, since intake fetches them again
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_backup_needs_no_page_of_an_upstream
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
