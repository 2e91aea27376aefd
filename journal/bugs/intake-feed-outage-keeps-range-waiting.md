# intake-feed-outage-keeps-range-waiting
- **Found by:** an independent tester of the fixes to intake.
- **How it showed:** an advisory's open range waited for a silent proxy. When the proxy came back the feed was down, and the malware
  went on installing.
- **Cause:** the proxy's answer was only noted. Holds were saved after a reading of a feed.
- **Fix:** the answer itself saves what waited for it, and tries again until that is done.
- **Test:** `tests/intake/test_records.py::test_a_range_that_waited_for_a_proxy_is_held_while_the_feed_is_down`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester ran the original reproduction, which passes, and read the change.
  Nothing was found.
