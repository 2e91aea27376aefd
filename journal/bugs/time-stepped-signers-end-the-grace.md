# time-stepped-signers-end-the-grace

- **Found by:** an independent tester of the core
- **How it showed:** Signers whose clocks were put right by 5 s in an outage signed nothing, so fresh machines were refused.
- **Cause:** Any step of over 2 s counted as a suspension of unknown length.
- **Fix:** After a step of up to a third of `max-age`, a signer takes the later of its wall clock and its bound plus the step. See [what a clock may say](../what-a-clock-may-say.md).
- **Test:** tests/verify/test_signers.py::test_a_signer_whose_timer_may_have_stood_still_signs_no_time_that_has_passed
- **Cost:** The grace is shorter by the step. A larger step still ends it, since it looks just like a suspension.
- **Attempt to break it:** An independent tester stepped the signers' clocks between two outages, and found
  [time-stepped-signers-leave-clients-ahead](time-stepped-signers-leave-clients-ahead.md).
