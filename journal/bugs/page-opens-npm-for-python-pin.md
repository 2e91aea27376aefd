# page-opens-npm-for-python-pin
- **Found by:** an independent tester of the page.
- **How it showed:** a search for the revoked `redis==5.0.1` opened npm's redis, as allowed.
- **Cause:** `==` was tried for every ecosystem, in alphabetical order.
- **Fix:** what only Python writes is looked for only there, and other pins first where the commands would read them. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/incident/test_page_search.py::test_search_opens_the_namesake_that_is_meant`.
- **Cost:** `express==5.1.0` finds npm's package only as `npm/express==5.1.0`.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
