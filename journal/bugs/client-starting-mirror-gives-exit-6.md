# client-starting-mirror-gives-exit-6

- **Found by:** the check of the promises, on a busy machine
- **How it showed:** Exit 6 or status 503 from mirrors that were catching up, and requests that failed just as a mirror came back.
- **Cause:** A machine that still had a fresh beat called every failed download unavailable. And a gateway asked each mirror only once about a caller's token.
- **Fix:** If all mirrors in reach say that they are catching up, the refusal is `stale`. A gateway goes back to waiting for a beat and asks again, until its timeout.
- **Cost:** A gateway whose mirrors give beats and judge no token answers 503 after its timeout, and no longer at once.
- **Test:** `tests/client/test_starting_mirror.py` and `tests/gateway/test_gateway.py::test_a_request_outlasts_a_mirror_that_restarts_before_it_judges_the_token`, which failed before
- **Attempt to break:** None yet.
