# client-review-believes-one-replica

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** `keel review` and `keel log` denied a saved revocation, with no doubt.
- **Cause:** They took the furthest replica that answered.
- **Fix:** Unless a leader with a majority is no further, they say that it may be out of date. So does the search for bundled copies. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/incident/test_stale_replica.py::test_without_a_majority_review_and_log_state_a_doubt_and_nothing_is_decided`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
