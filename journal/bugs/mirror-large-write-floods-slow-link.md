# mirror-large-write-floods-slow-link

- **Found by:** an independent tester of the fixes
- **How it showed:** One publish of 1.2 MB made a region of 12 mirrors behind 2 Mbit/s go stale, while the link carried 24 MB.
- **Cause:** While an update arrives no beat comes, so every mirror added feeds and left its relays, and each feed brought the same update.
- **Fix:** A relay says that it is receiving. Meanwhile no feed is added and no silent source is left. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** tests/mirror/test_slow_feed.py::test_a_region_behind_a_slow_link_takes_a_large_write_only_a_few_times
- **Cost:** If both of a mirror's feeds are stuck and one source pretends to send an update, it looks elsewhere only after half of `max-age`.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
