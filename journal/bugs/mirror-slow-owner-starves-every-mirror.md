# mirror-slow-owner-starves-every-mirror

- **Found by:** an independent tester of mirrors
- **How it showed:** One mirror that received 30 kB a second made all six trickle, and a fetch exited 6.
- **Cause:** Any 16 KiB in 2 s kept a source.
- **Fix:** A source that gives under 256 KiB a second for 2 s is passed over, unless little is left. See [slow links and names](../slow-links-and-names.md).
- **Test:** tests/mirror/test_slow_misses.py::test_a_source_that_trickles_is_left_for_another
- **Cost:** A mirror whose own link is that slow asks two sources for small files, and tries each for large ones.
- **Attempt to break it:** An independent tester put a region behind one slow link, and found
  [mirror-slow-link-carries-file-for-each](mirror-slow-link-carries-file-for-each.md). Its fix replaces this one's
  choice of sources.
