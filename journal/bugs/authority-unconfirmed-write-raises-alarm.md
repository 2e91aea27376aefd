# authority-unconfirmed-write-raises-alarm

- **Found by:** an independent tester of the fixes to recovery
- **How it showed:** Signing stopped until `keel repair` when the leader's disk was replaced, with a write under way,
  while the others had lost power.
- **Cause:** The fix of authority-old-majority-says-nothing took any entry in a marker for one that may have been
  confirmed.
- **Fix:** The marker also notes each entry before it is applied, and only those count
  ([design](../never-lose-by-recovering.md#what-a-second-look-found)).
- **Test:**
  tests/cluster/test_restores.py::test_an_unconfirmed_write_that_is_lost_with_its_leaders_disk_raises_no_alarm. It puts
  the entry into the leader's log itself: with a real write, the old code passed it twice, for a reason that we did not
  trace.
- **Cost:** One unsynced write of a sector for each applied entry. The marker's file has a second sector, which 0.3.0
  ignores.
- **Attempt to break it:** An independent tester put all disks back and kept only the leader's marker, or only a
  follower's. Either note can raise the alarm, but an older race showed:
  [authority-one-marker-is-outrun](authority-one-marker-is-outrun.md).
