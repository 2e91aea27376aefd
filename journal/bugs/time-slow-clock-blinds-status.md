# time-slow-clock-blinds-status

- **Found by:** an independent tester
- **How it showed:** With a clock 5 minutes slow, `keel status --strict` exited 0 while a mirror's beat had expired.
- **Cause:** Ages were taken by this machine's clock, and cut off at 0.
- **Fix:** The time is at least the replicas' newest date, or without them the mirrors' median. A slow clock still hides that all beats have stopped.
- **Test:** `tests/cluster/test_store_status.py::test_a_slow_clock_hides_no_mirror_that_lags`. The tester's script failed before the fix; this test was not run without it.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
