# mirror-cut-off-home-region-gets-no-bytes

- **Found by:** an independent tester of the mirrors
- **How it showed:** Six mirrors of the home region, cut off from the replicas, had fresh beats and no bytes: exit 6.
- **Cause:** The three last resorts for a miss were all in the mirror's own region.
- **Fix:** Peers are ordered with regions in turn, and there are four last resorts. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** `tests/mirror/test_owners.py::test_every_search_soon_leaves_a_large_region`, which checks the order of sources and starts no cluster.
- **Cost:** One more request for a miss that nobody can supply. Fewer of the last resorts are near.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
