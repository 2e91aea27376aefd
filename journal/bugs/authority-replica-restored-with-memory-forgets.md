# authority-replica-restored-with-memory-forgets
- **Found by:** an audit of the caveats in the manual
- **How it showed:** A replica stored a write with the leader, and was put back to a moment before, memory and all. The leader died, and the other two went on without the write.
- **Cause:** Only a start began a recovery.
- **Fix:** So does [missed time](../missed-time.md).
- **Test:** tests/consensus/test_missed_time.py, and `test_a_stopped_replica_goes_on_and_one_whose_machine_was_paused_recovers`
- **Cost:** One small process beside each replica. With one of three down, a pause of another's whole machine needs `keel vouch`.
