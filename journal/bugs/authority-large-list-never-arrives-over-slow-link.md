# authority-large-list-never-arrives-over-slow-link

- **Found by:** an independent tester of the core
- **How it showed:** 50,000 digests over 1 Mbit/s were sent again and again, and never saved.
- **Cause:** The body had 30 s in all, and sending it counted as no progress.
- **Fix:** Each part has 30 s and is progress, and the ticket is made last. See [Writes that take long](../long-writes.md).
- **Test:** `tests/authority/test_long_writes.py::test_a_write_may_take_any_time_while_it_keeps_coming` and `test_a_long_write_is_progress_and_its_ticket_runs_from_its_end`
- **Cost:** A token that can write can keep a request open for long. The effect on fast uploads of the kernel's smaller queue was not measured.
- **Attempt to break it:** An independent tester sent lists of 15,000 targets to leaders of this release and of 0.3.0,
  over a fast link only, and found nothing.
