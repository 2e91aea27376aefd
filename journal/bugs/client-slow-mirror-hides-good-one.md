# client-slow-mirror-hides-good-one

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Behind one mirror that sent 8 kB a second, a good one that began after 1.5 s was never used.
- **Cause:** A challenger was dropped after a second, even before its first byte, and the trickle was no progress.
- **Fix:** One that takes nothing from the link gets 5 s, and bytes count. See [slow links and names](../slow-links-and-names.md).
- **Test:** tests/client/test_slow_sources.py::test_a_mirror_that_begins_late_takes_over_from_a_slow_one
- **Cost:** A silent challenger's connection stays open 4 s longer.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
