# authority-refused-permission-erases-catalog

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** With `data.mdb` read-only, 4 of 4 nodes erased a sound catalog, and the cluster did not
  serve once the mode was put right.
- **Cause:** Any error of the audit but exhaustion counted as damage, and a damaged catalog was deleted.
- **Fix:** Denied access fails the start. A damaged catalog is set aside ([design](../unwritable-catalog.md)).
- **Test:** tests/faults/test_unwritable_catalog.py::test_a_catalog_that_may_not_be_opened_is_left_as_it_is
- **Cost:** A damaged catalog takes its room until a whole one has been copied.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
