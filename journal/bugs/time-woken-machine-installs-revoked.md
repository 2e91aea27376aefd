# time-woken-machine-installs-revoked
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** 48 s after a revocation, with `max-age` 45, a woken agent and `keel fetch` delivered the file.
- **Cause:** Of two clocks the lower counted, which was the one that had stood still.
- **Fix:** The bound is void once the wall clock has gained over 2 s on the timer. See [what a client's clocks may say](../what-a-clock-may-say.md).
- **Test:** tests/faults/test_client_clocks.py::test_an_agent_that_was_suspended_does_not_go_by_its_silent_connections
- **Cost:** A wall clock that is stepped ahead makes the machine ask the time again, and refuse if nobody answers. Trusted state format 4.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
