# authority-large-write-deposes-leaders-on-slow-links

- **Found by:** an independent tester of the core
- **How it showed:** At 20 Mbit/s between five replicas, a revocation of 20,000 digests caused 21 elections and was never saved.
- **Cause:** Heartbeats waited behind the entry in one stream.
- **Fix:** Large messages have a connection of their own. See [the design](../slow-replicas.md).
- **Test:** `tests/faults/test_slow_replicas.py::test_an_entry_that_takes_seconds_to_arrive_is_saved_and_sent_once`
- **Cost:** One more connection to each peer, and a request for each large message. Not measured.
- **Attempt to break it:** An independent tester read the change and found no fault. This fault itself was not injected again.
