# time-corrected-clock-locks-clients-out

- **Found by:** an independent tester of the fixes to writes and to the client
- **How it showed:** A lone replica's clock was 5 minutes fast and was put right. After one publish, a used machine refused every install until `keel repair`. Under 0.3.0 it went on installing.
- **Cause:** The fix of authority-client-accepts-forked-history took an earlier index with a later date for proof of a second history.
- **Fix:** Such a beat only makes the client ask the replicas for their index. See [Beats that contradict each other](../contradicting-beats.md).
- **Test:** `tests/faults/test_client_clocks.py::test_a_replicas_clock_that_is_put_back_is_no_second_history`; `tests/client/test_history.py::test_a_beat_from_before_a_clock_was_put_back_contradicts_nothing` (not run without the fix)
- **Cost:** One nonce to the replicas for a suspect beat. Without their answer the client is stale, but remembers no contradiction.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
