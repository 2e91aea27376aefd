# authority-repair-calls-half-restore-done

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a broken-off restore keel advised `keel repair`, which exited 0 without the
  backup's revocation and most of its files.
- **Cause:** A repair cleared the mark of the unfinished restore.
- **Fix:** Only a restore does, and it can be run again as it is ([design](../never-lose-by-recovering.md)).
- **Test:** tests/cluster/test_restores.py::test_a_restore_that_was_broken_off_is_finished_by_a_restore_only
- **Cost:** None known.
- **Attempt to break it:** An independent tester upgraded after such a restore under 0.3.0, and found [a
  loss of files](authority-old-alarm-makes-restore-erase-replica.md). If the restore is then done on another
  replica, all wait for the first, whose alarm says why.
