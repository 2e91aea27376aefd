# store-replaced-under-same-name-passes-for-filled

- **Found by:** an independent tester of the operator's tools
- **How it showed:** With a new, empty bucket under an old name and only the followers restarted, `keel status --strict`
  said that the stores were up to date.
- **Cause:** The replicas' stores were compared by name.
- **Fix:** Each replica also states a hash of each store's address, and those are compared.
- **Test:** tests/cluster/test_store_status.py::test_one_name_for_two_buckets_is_not_up_to_date. On the old code it
  fails only for the new field; the tester's script shows the fault itself.
- **Cost:** A replica of 0.3.0 is still compared by name alone.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
