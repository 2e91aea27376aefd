# intake-unread-feed-makes-private-record-public

- **Found by:** an independent tester
- **How it showed:** Intake started with an empty folder while a public feed was down. An open range in the company's own feed then held nothing, and private names went to the public upstream.
- **Cause:** The fix of `intake-private-feed-leaks-own-names` took an id for public if an open feed might have it, which an unread one always might.
- **Fix:** That is now a third answer. Until the feed is read, the range holds and no name is sent. Then both are decided again.
- **Cost:** None known; not measured.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_feed_with_a_login_gives_no_private_name_away`
- **Attempt to break:** None yet.
