# authority-one-bit-voids-whole-backup
- **Found by:** an independent tester of backup, restore and upgrade
- **How it showed:** One flipped bit in the backup's catalog made the restore copy nothing, though a mirror had the same catalog.
- **Cause:** The restore gave up before it asked the other nodes.
- **Fix:** It goes on with their catalogs if one has at least the backup's version, which `origin.json` now records. See [what a restore cannot bring back](../what-a-restore-cannot-bring-back.md).
- **Test:** tests/cluster/test_backups.py::test_a_mirrors_catalog_stands_in_for_a_backups_damaged_one
- **Cost:** A field in `origin.json`. A damaged backup of 0.3.0 has none, and is refused as before.
