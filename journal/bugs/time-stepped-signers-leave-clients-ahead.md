# time-stepped-signers-leave-clients-ahead

- **Found by:** an independent tester of the fixes to clients and mirrors
- **How it showed:** After its signers' clocks were stepped by 13 s, a machine stayed that far ahead, and in the next
  outage refused a beat that was 32 s old of 42.5.
- **Cause:** Two fixes together: signers add a step to their time, and a client took their later, right time for that of
  paused signers.
- **Fix:** If signers contradict its bound, a client asks the replicas. See [the design](../slow-and-partial-reach.md).
- **Test:** tests/client/test_time_bound.py::test_a_bound_that_the_signers_contradict_is_put_right
- **Cost:** One more nonce, which mirrors batch, and up to a second for each install while it goes unanswered.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
