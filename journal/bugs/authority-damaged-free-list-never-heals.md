# authority-damaged-free-list-never-heals

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With one page of LMDB's free list zeroed, a replica and a mirror took no new version,
  however often they were restarted. It also failed a test of flipped bits now and then.
- **Cause:** The audit only reads the tables. Each failed write led to an audit that passed, and to nothing
  else.
- **Fix:** After a failed write or a crash, a catalog that passes the audit is copied to a new generation
  ([design](../unwritable-catalog.md)).
- **Test:** tests/faults/test_unwritable_catalog.py::test_nodes_heal_from_a_damaged_free_list
- **Cost:** A start after a crash also copies the catalog, if there is room. Not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
