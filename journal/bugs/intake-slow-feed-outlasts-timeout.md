# intake-slow-feed-outlasts-timeout

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** `keel fetch --timeout 3` took 60 s while a restarted intake waited for a silent feed.
- **Cause:** Intake reported progress for as long as it waited.
- **Fix:** Only a feed's bytes and intake's own work on them are progress. A feed that was read before counts as down
  after 10 s of silence, so that default timeouts still suffice. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_restarts.py::test_waiting_for_a_silent_feed_is_no_progress_for_a_client, and
  test_a_silent_feed_that_was_read_before_soon_counts_as_down
- **Cost:** Admissions go on under the catalog's holds after 10 s of silence, where it was 60.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
