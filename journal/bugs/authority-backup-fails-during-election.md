# authority-backup-fails-during-election

- **Found by:** the seeded run of backups, restores and repairs among kills
- **How it showed:** `keel backup` exited 1 with "no replica leads" a second after the leader was killed, while two of
  three replicas were well.
- **Cause:** It asked each replica once whether it leads.
- **Fix:** It goes on asking for 30 s ([design](../last-leads-of-the-authority.md#tests-that-were-missing)).
- **Test:** tests/cluster/test_seeded_recovery.py::test_a_backup_waits_for_an_election. It was not run without the fix:
  the seeded run showed the failure, and now waits for a leader itself, so that it does not depend on an election's speed.
- **Cost:** With no leader, a backup fails 30 s later.
- **Attempt to break it:** An independent tester made a backup just after killing the leader, which worked, and
  repeated the seeded run side by side on two busy cores.
