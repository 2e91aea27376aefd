# intake-feed-token-is-lost-for-records

- **Found by:** a developer who followed a tester's lead
- **How it showed:** No record was read of a `modified_id.csv?token=a` whose server wants the token for every file.
- **Cause:** `urljoin` drops the query.
- **Fix:** Records and `all.zip` are asked for with the query, and without it after a refusal, since it may sign the index alone.
- **Cost:** Two requests for each record that is refused or absent, if the feed's address has a query.
- **Test:** `tests/intake/test_feed_query.py`
- **Attempt to break:** None yet.
