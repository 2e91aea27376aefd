# client-busy-mirror-without-time-is-futile

- **Found by:** an independent tester
- **How it showed:** With replica and signer stalled for 14 s, a fresh machine's fetch exited 4 after 5 s of its 30, although its mirror had a fresh beat.
- **Cause:** A mirror without the time counted as useless, and a search among useless mirrors ends after 3 s.
- **Fix:** While the beat at hand is likely to be fresh, the search for the time lasts until the timeout, and busy mirrors stay in it
  ([design](../slow-is-not-stale.md)).
- **Cost:** A fresh machine whose mirrors have a fresh beat and no signed time is refused after its timeout, and no longer after 3 s.
- **Test:** tests/faults/test_late_time.py::test_a_fresh_machine_waits_for_replicas_that_restart
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
