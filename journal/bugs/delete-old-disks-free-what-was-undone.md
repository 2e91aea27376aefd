# delete-old-disks-free-what-was-undone

- **Found by:** an independent tester
- **How it showed:** All replicas came back from snapshots that lacked an undo, and erased the file in both stores before a mirror raised the alarm.
- **Cause:** Freeing went ahead on disks that nothing had shown to be current.
- **Fix:** After a replica's start it frees nothing until every listed mirror has taken one of its beats, or the keeping time has passed again. Erasing in the stores what was freed before that start waits likewise, for an hour at most.
- **Test:** tests/deleting/test_faults.py::test_a_replica_frees_nothing_after_its_start_until_the_mirrors_follow_it
- **Cost:** While a mirror is down, a restart delays freeing by up to the keeping time. `keel status` says so.
