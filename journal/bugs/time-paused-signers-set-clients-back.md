# time-paused-signers-set-clients-back

- **Found by:** an independent tester of the fixes
- **How it showed:** A machine that had refused a revoked file as stale installed it, once a paused region's signers came back.
- **Cause:** Any lower time replaced the bound, even one before a time that was proved to have passed.
- **Fix:** Signers cannot lower a bound below that. Replicas still can. See [what a clock may say](../what-a-clock-may-say.md).
- **Test:** tests/client/test_time_bound.py::test_only_replicas_put_the_time_before_one_that_has_been_reached
- **Cost:** A fresh machine has nothing to compare with, and still believes such signers.
- **Attempt to break it:** An independent tester stepped the signers' clocks between two outages, and found
  [time-stepped-signers-leave-clients-ahead](time-stepped-signers-leave-clients-ahead.md).
