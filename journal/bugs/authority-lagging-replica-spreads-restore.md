# authority-lagging-replica-spreads-restore

- **Found by:** an independent tester of the operator's tools
- **How it showed:** A lagging replica copied the restored one's catalog, won the election, and so undid
  writes that a majority still had.
- **Cause:** Any catalog with a high enough index was taken.
- **Fix:** A catalog from a restore that the log does not follow is refused
  ([design](../never-lose-by-recovering.md)).
- **Test:**
  tests/cluster/test_restores.py::test_a_lagging_replica_does_not_take_a_restore_that_the_majority_passes_over
- **Cost:** None known.
- **Attempt to break it:** An independent tester ran about 50 documented restores on real clusters of one
  and three replicas, upgraded from 0.3.0, among random kills, power cuts, lost disks, key rotations and
  backups. The new check refused nothing valid. This bug's own steps were not varied.
