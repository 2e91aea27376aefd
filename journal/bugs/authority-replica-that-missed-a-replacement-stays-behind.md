# authority-replica-that-missed-a-replacement-stays-behind

- **Found by:** an independent tester
- **How it showed:** A replica that was paused during `keel admin replace-replica` never caught up while the new replica led. One test failed for it in about 1 of 24 runs.
- **Cause:** It asked its peers about replacements only while it had no beat. A replica that was only cut off keeps its old one.
- **Fix:** It also asks while it knows no leader, and keeps what it was told until a new beat has come.
- **Test:** tests/cluster/test_write_tokens.py::test_a_replica_that_missed_a_move_catches_up_while_the_new_one_leads
- **Cost:** One small request to each peer for each second without a leader.
