# authority-slow-link-never-recovers

- **Found by:** an independent tester of the core
- **How it showed:** A replica that restarted behind 5 Mbit/s downloaded 112 MB in 90 s, and applied nothing.
- **Cause:** It asked for the same 2 MB every 0.7 s, got a copy each time, and gave up after 2.5 s.
- **Fix:** The source drops repeats of an answer that is on its way, and the time to give up doubles. See [the design](../slow-replicas.md).
- **Test:** `tests/faults/test_slow_replicas.py::test_a_replica_behind_a_slow_link_catches_up_without_many_copies[True]` and `tests/consensus/test_slow.py::test_a_recovery_outlasts_answers_that_take_longer_than_its_first_timeout`
- **Cost:** A recovery that has given up three times needs 20 s to leave a dead source.
- **Attempt to break it:** An independent tester read the change and ran its script again, which passed. No other input was tried.
