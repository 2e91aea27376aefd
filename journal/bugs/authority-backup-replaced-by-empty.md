# authority-backup-replaced-by-empty

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A backup of an emptied cluster deleted the only good catalog, and exited 0.
- **Cause:** Nothing compared the new catalog with the old one.
- **Fix:** It is refused unless the new catalog has every key of the old one
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_backup_is_not_replaced_by_one_of_an_emptied_cluster
- **Cost:** An audit of the old catalog, and one pass over it. Not measured.
- **Attempt to break it:** An independent tester ran about 50 documented restores on real clusters of one
  and three replicas, upgraded from 0.3.0, among random kills, power cuts, lost disks, key rotations and
  backups. The new check refused nothing valid. This bug's own steps were not varied.
