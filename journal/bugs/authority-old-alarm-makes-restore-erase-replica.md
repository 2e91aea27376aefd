# authority-old-alarm-makes-restore-erase-replica

- **Found by:** an independent tester of the fixes to backups, restores and object stores
- **How it showed:** After an upgrade, two intact replicas refused `keel repair` and asked for `keel
  restore`, which erased their files.
- **Cause:** 0.3.0 passed the alarm of a broken-off restore to all replicas. The same words had come to mean
  that a folder holds nothing but a half-copied backup.
- **Fix:** The mark of an unfinished restore or repair has other words, so 0.3.0's is an ordinary alarm
  ([design](../never-lose-by-recovering.md#what-a-second-look-found)).
- **Test:** tests/cluster/test_restores.py::test_an_alarm_that_release_0_3_passed_on_erases_no_replica
- **Cost:** A restore that 0.3.0 broke off needs its folder emptied by hand, as it did then.
- **Attempt to break it:** An independent tester ran the bug's script. Neither intact replica lost its file, but the script fails: it leaves the mirror on 0.3.0, so `keel repair` refuses and says to upgrade that first. With the mirror upgraded it passed.
