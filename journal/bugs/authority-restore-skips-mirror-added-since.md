# authority-restore-skips-mirror-added-since

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A mirror that only another mirror's catalog listed was neither asked nor named, and its
  revocation was lost.
- **Cause:** The nodes were listed once, before any catalog was copied.
- **Fix:** Each copied catalog's mirrors are asked in turn ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_restore_asks_a_mirror_that_node_toml_lacks
- **Cost:** All different catalogs are on the disk at once, and a silent node is reported after the copying.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
