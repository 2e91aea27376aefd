# authority-renewed-root-hides-lost-history

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After `renew-root`, a mirror's newer beat raised no alarm, and `keel repair` passed over
  its catalog in silence.
- **Cause:** A beat counted only under the newest root's number, whatever its keys.
- **Fix:** It counts if a majority of the newest root's keys signed it. A catalog that is passed over is named
  ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_renewed_root_hides_no_mirrors_revocation
- **Cost:** None known.
- **Attempt to break it:** An independent tester ran about 50 documented restores on real clusters of one
  and three replicas, upgraded from 0.3.0, among random kills, power cuts, lost disks, key rotations and
  backups. The new check refused nothing valid. This bug's own steps were not varied.
