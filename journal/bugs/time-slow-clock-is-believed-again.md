# time-slow-clock-is-believed-again
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A revoked file was refused as stale at 16 s, and installed at 34 s, with `max-age` 15.
- **Cause:** That the wall clock was behind was not saved, and each beat judged it anew.
- **Fix:** A signed time comes before the wall clock, which counts only with `trust-clock`. The finding is saved, and only a signed time clears it. See [what a client's clocks may say](../what-a-clock-may-say.md).
- **Test:** tests/client/test_time_bound.py::test_a_trusted_clock_that_was_behind_counts_again_only_once_it_is_checked
- **Cost:** Trusted state format 4.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
