# time-stepped-client-loses-its-grace

- **Found by:** an independent tester of the fixes
- **How it showed:** In an outage without signers, a used machine whose clock was put right by 3 s refused every
  install.
- **Cause:** A step voided its bound on the time, and nobody could give a new one.
- **Fix:** It still asks first. Without an answer it counts the step as a suspension, as signers do. See [the
  design](../slow-and-partial-reach.md).
- **Test:** tests/client/test_time_bound.py::test_a_clock_that_is_put_right_in_an_outage_stops_no_install, and
  test_with_nobody_to_ask_a_step_counts_as_a_suspension
- **Cost:** The step comes off that outage's 85 s.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
