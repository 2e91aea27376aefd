# page-stays-green-on-cut-off-replica
- **Found by:** an independent tester of the page.
- **How it showed:** on a replica that was cut off from the others, a revoked version stayed a green "allowed", and the alarm said that nothing could be revoked.
- **Cause:** only a silent replica counted as out of date, and having no leader hid being behind.
- **Fix:** nothing is called allowed without a leader, or behind the others, and the alarm says so. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/incident/test_page_claims.py::test_nothing_is_allowed_on_the_word_of_a_replica_that_is_cut_off`.
- **Cost:** during an election the page shows "unknown" for "allowed".
- **Attempt to break it:** An independent tester asked a follower what the page asks, 40 times under steady writes. No
  answer had it behind its leader, so the alarm did not flicker there. Slow links were not tried.
