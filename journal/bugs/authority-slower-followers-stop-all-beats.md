# authority-slower-followers-stop-all-beats

- **Found by:** an independent tester of the core
- **How it showed:** With syncs of 30 ms on the followers and steady writes, all were confirmed and no beat was signed.
- **Cause:** The leader was paced by the followers' logs. Their catalogs fell ever further behind, and they sign nothing when over 8 entries behind.
- **Fix:** Acknowledgements say what has been applied, and the leader waits while it is over 6 entries ahead of a majority. See [the design](../slow-replicas.md).
- **Test:** `tests/faults/test_slow_replicas.py::test_writes_do_not_outrun_beats_when_the_followers_are_slower`
- **Cost:** Writes go at the pace of a majority's catalogs: 248 in 35 s in that case, against 866. While a majority needs a replica that is catching up, writes wait for it.
- **Attempt to break it:** An independent tester read the change and found no fault. This fault itself was not injected again.
