# authority-no-backup-after-restore

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Once one file's bytes were lost, no backup took any later revocation.
- **Cause:** One missing blob voided the whole backup.
- **Fix:** It keeps all that it can get, names the rest and exits 1
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_backup_keeps_what_it_can_get_and_names_the_rest
- **Cost:** None known.
- **Attempt to break it:** An independent tester ran about 50 documented restores on real clusters of one
  and three replicas, upgraded from 0.3.0, among random kills, power cuts, lost disks, key rotations and
  backups. Backups went on working after them.
