# client-cache-drops-erasure

- **Found by:** a review of the open leads of `keel install`
- **How it showed:** A revoked file stayed in the cache, without a word, if another command had the cache's lock for 2 s.
- **Cause:** The failure was taken for a reason to do without caching.
- **Fix:** It is tried again, and reported if it never succeeds ([design](../slow-links-and-names.md#a-suspended-command)).
- **Test:** `tests/client/test_cache_erasure.py`
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and repeated its test, and found nothing.
