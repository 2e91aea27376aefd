# authority-interrupted-restore-stops-signing

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** An interrupted restore of one replica stopped the other two from signing.
- **Cause:** Its mark was an alarm like any other, and was sent to all.
- **Fix:** Such a mark stays on its replica ([design](../never-lose-by-recovering.md)).
- **Test:**
  tests/cluster/test_restores.py::test_a_restore_that_was_broken_off_does_not_stop_the_other_replicas
- **Cost:** None known.
- **Attempt to break it:** An independent tester upgraded after such a restore under 0.3.0, and found [a
  loss of files](authority-old-alarm-makes-restore-erase-replica.md). If the restore is then done on another
  replica, all wait for the first, whose alarm says why.
