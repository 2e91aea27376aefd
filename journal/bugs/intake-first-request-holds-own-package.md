# intake-first-request-holds-own-package

- **Found by:** an independent tester
- **How it showed:** A team's package that was first asked for during the feed's first reading stayed held.
- **Cause:** The project was read before that wait, so it seemed to have no hold to spare it from.
- **Fix:** It is read after the wait.
- **Cost:** None.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_request_that_waits_for_the_first_reading_is_spared_too`
- **Attempt to break:** An independent tester tried it, and it held.
