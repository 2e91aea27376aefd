# load-cut-off-region-follows-itself

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** In a region of 20 mirrors that lost the replicas, 8 of 32 fetches were refused in 100 s, though another region was fresh and in reach.
- **Cause:** A mirror tried all 19 others of its own region first, and waited a beat and a half at each.
- **Fix:** Peers are ordered with regions in turn. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/mirror/test_owners.py::test_every_search_soon_leaves_a_large_region`, which checks the order of sources and starts no cluster.
- **Cost:** While its sources fail, a mirror follows another region sooner. Recovery of 120 mirrors after an outage was not measured again.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
