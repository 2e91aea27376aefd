# intake-private-feed-leaks-own-names

- **Found by:** an independent tester
- **How it showed:** A record in the company's own feed sent private names to the public upstream.
- **Cause:** The hashing of public namesakes held that any advisory makes a name public.
- **Fix:** Only a feed without a login does.
- **Cost:** An open range in a feed with a login spares nothing.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_feed_with_a_login_gives_no_private_name_away`
- **Attempt to break:** An independent tester found `intake-unread-feed-makes-private-record-public`.
