# stop-cut-off-mirror-spares-newest-snapshot

- **Found by:** an independent tester
- **How it showed:** With the operator's mirror cut off, `keel revoke` and `keel hold` of a Maven snapshot exited 0 and spared the newest build.
- **Cause:** The command read the builds from a mirror, after a try for a current beat that gave up in silence.
- **Fix:** It tries for up to 10 s. Then it asks the authority for the builds. Only if that fails too, it stops the builds that it knows, and exits 4 with the reason. Commands that release or investigate a
  snapshot are refused then. Having the leader expand the snapshot would need no mirror, but would change the write's format.
- **Cost:** While no mirror reaches the replicas, `keel who` and `keel release` need the builds' own names.
- **Test:** tests/faults/test_hindered_writes.py::test_a_snapshots_stop_reaches_builds_that_a_cut_off_mirror_lacks
- **Attempt to break:** An independent tester tried it, and it held.
