# promise-empty-store-up-to-date-without-leader

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With no leader, `keel status` called an emptied store up to date.
- **Cause:** Followers report a backlog of 0.
- **Fix:** Without a leader it says that this is not known. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_store_status.py::test_the_stores_are_up_to_date_only_on_a_leaders_word` (on statuses, not on real stores)
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
