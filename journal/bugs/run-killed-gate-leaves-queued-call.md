# run-killed-gate-leaves-queued-call

- **Found by:** a review of the specifications and the journal
- **How it showed:** When a shell's gate was killed, a call that it had held while it answered 100,000 others stayed paused for good.
- **Cause:** The keeper answered only the numbers near the last call's.
- **Fix:** The gate also notes the number of each call that it is deciding, in the memory that its keeper shares.
- **Test:** tests/installers/test_shells.py::test_a_call_that_has_waited_behind_many_others_outlasts_its_gate
