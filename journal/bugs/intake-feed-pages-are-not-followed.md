# intake-feed-pages-are-not-followed

- **Found by:** a developer who followed a tester's lead
- **How it showed:** Of a JSON feed with a `next_page_token` only the first page was read, with no warning.
- **Cause:** The parser took `vulns` and passed over the rest.
- **Fix:** The token is sent back as `page_token` until a page has none. A page that fails, a repeated token or more than 10,000 pages leave the feed unread, with a warning, and the earlier pages take effect.
- **Cost:** Each reading downloads and parses every page, and the first page's news wait for the last page or its timeout. A new feed whose server ignores `page_token` keeps new packages out, and the refusal says why.
- **Test:** `tests/intake/test_feed_pages.py`
- **Attempt to break:** None yet.
