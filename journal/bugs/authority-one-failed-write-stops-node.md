# authority-one-failed-write-stops-node

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After one failed write of a meta page, a replica or a mirror stayed out of service until
  a person restarted it.
- **Cause:** LMDB answers `MDB_PANIC` until it is opened again, and nothing opened it again.
- **Fix:** The node aborts, and its supervisor starts it again ([design](../unwritable-catalog.md)).
- **Test:** tests/faults/test_unwritable_catalog.py::test_a_node_outlasts_a_failed_write_of_the_meta_page
- **Cost:** One restart of that node.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
