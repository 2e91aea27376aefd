# intake-limited-upstream-outlasts-timeout

- **Found by:** an independent tester
- **How it showed:** `keel fetch --timeout 5` waited for minutes on a rate-limited or silent upstream, while a feed was sending bytes.
- **Cause:** A request in a queue took any source's bytes for its own progress.
- **Fix:** Each queue counts only the progress of the requests ahead in it: a source's pages, its files, or the answers under its rate limit.
- **Test:** tests/intake/test_own_progress.py::test_a_queue_at_a_failing_upstream_times_out_while_another_sends
