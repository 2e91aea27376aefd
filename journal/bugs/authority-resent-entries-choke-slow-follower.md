# authority-resent-entries-choke-slow-follower

- **Found by:** an independent tester of the core
- **How it showed:** 13 MB of log took 60 MB on a link of 5 Mbit/s. When another replica died, there was no leader for 83 s.
- **Cause:** A stretch was queued again every 0.7 s, on a stream that had lost nothing.
- **Fix:** A large message is not queued while it is on its way. See [the design](../slow-replicas.md).
- **Test:** `tests/faults/test_slow_replicas.py::test_a_replica_behind_a_slow_link_catches_up_without_many_copies[False]`
- **Cost:** One that is really lost is sent again up to 1 s later than before.
- **Attempt to break it:** An independent tester read the change and found no fault. This fault itself was not injected again.
