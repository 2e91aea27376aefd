# intake-feed-pages-are-not-followed

No fix has been written.

- **How it shows:** `osv.read_json` takes `{"vulns": [...], "next_page_token": "x"}` for a whole feed, with nothing unreadable. By reading, no later page is asked for, so its advisories hold nothing, and no warning says so.
- **To try:** Follow `page_token` in `Feed._by_file`. The first page's ETag and digest must not stand for the others, a repeated token must end the reading, and a failed page must leave the feed unread while the earlier ones take effect.
