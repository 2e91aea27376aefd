# time-suspended-machine-installs-revoked
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Two woken machines installed a file revoked 30 s before, with `max-age` 20.
- **Cause:** The signed time was carried on by a timer that had stood still.
- **Fix:** The bound is void once the wall clock has gained over 2 s on the timer. See [what a client's clocks may say](../what-a-clock-may-say.md).
- **Test:** tests/faults/test_client_clocks.py::test_a_machine_that_was_suspended_refuses_with_no_mirror_in_reach
- **Cost:** A wall clock that is stepped ahead makes the machine ask the time again, and refuse if nobody answers. Trusted state format 4.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
