# authority-vouch-starts-without-the-restore
- **Found by:** an independent tester of the fixes to consensus
- **How it showed:** Four of five replicas ran after a restore onto the last of them. `keel vouch` for each, three seconds apart, left three signing an empty catalog and the restored one recovering. A valid fetch exited 4. With all names in one command it passed, in one run. No release had it.
- **Cause:** The fix of authority-restore-stuck-without-lost-machine trusted an empty disk at once. A trusted majority copies no other log.
- **Fix:** An empty disk that is vouched for [copies the restore first](../replicas-that-differ.md#a-restore-with-a-machine-gone).
- **Test:** tests/cluster/test_membership.py::test_empty_replicas_that_are_vouched_for_go_on_from_the_restore, and tests/consensus/test_markers.py::test_empty_disks_that_are_vouched_for_do_not_go_on_without_the_restore, which also has a stale disk in that majority. Both failed without the fix.
- **Cost:** If the restored replica stops before it has been copied, the other waits for it or for a restart.
- **Attempt to break it:** An independent tester vouched for all four replicas at once, and for the three empty ones while the restored one was paused, with a restart of one afterwards. Both times the cluster went on from the restore.
