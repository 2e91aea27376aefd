# authority-restore-holds-released-again

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A hold that was released after the backup came back with the restore.
- **Cause:** The merge could not tell an older catalog from another branch.
- **Fix:** The audit log tells which side has changed a project ([design](../never-lose-by-recovering.md)).
- **Test:** tests/authority/test_merge.py::test_a_hold_that_was_released_stays_released
- **Cost:** A pass over both audit logs. Not measured.
- **Attempt to break it:** An independent tester ran about 50 documented restores on real clusters of one
  and three replicas, upgraded from 0.3.0, among random kills, power cuts, lost disks, key rotations and
  backups. Holds and releases came through, also on an upstream's project.
