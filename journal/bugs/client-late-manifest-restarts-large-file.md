# client-late-manifest-restarts-large-file

- **Found by:** an independent tester of mirrors
- **How it showed:** A download without chunk hashes was reset after 30 s, and then refused while it arrived at full speed.
- **Cause:** It starts again at its first byte, and only bytes beyond the earlier try were progress.
- **Fix:** Arriving bytes count, up to four times the file's size. See [slow links and names](../slow-links-and-names.md).
- **Test:** tests/client/test_slow_sources.py::test_a_file_that_takes_longer_than_the_timeout_arrives, which covers the rule and not the late manifest
- **Cost:** Such a download still starts again.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
