# store-status-calls-empty-store-up-to-date

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** While replicas restarted on a new store, `keel status --strict` called it up to date, though it was empty.
- **Cause:** Only the leader fills stores, and it still had the old list.
- **Fix:** Replicas that name different stores give a warning, and no all-clear. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_store_status.py::test_the_stores_are_up_to_date_only_on_a_leaders_word` (on statuses, not on real stores)
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
