# intake-silent-upstream-starves-feed

- **Found by:** an independent tester
- **How it showed:** While one upstream hung, malware installed 100 s after its record, and the healthy upstream's packages exited 6.
- **Cause:** All upstreams and feeds shared one queue of 32 turns.
- **Fix:** Each source has turns of its own, and each upstream its own room for downloads.
- **Cost:** Up to 64 connections for each source.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_silent_upstream_delays_no_feed_and_no_other_upstream`
- **Attempt to break:** An independent tester found `stop-silent-upstream-starves-hashing`.
