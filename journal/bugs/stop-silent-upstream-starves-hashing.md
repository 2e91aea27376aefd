# stop-silent-upstream-starves-hashing

- **Found by:** an independent tester
- **How it showed:** While npm's upstream hung, a copy of PyPI malware was fetched 120 s after its record.
- **Cause:** All upstreams shared the hashing's eight lanes.
- **Fix:** Each ecosystem has its own queue and lanes, and a witness delays a save by 10 s at most.
- **Cost:** Not measured.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_silent_upstream_delays_the_hashing_of_no_other`
- **Attempt to break:** An independent tester tried it, and it held.
