# store-one-copy-counts-as-whole

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With one store down, two emptied replicas called themselves whole without a file that only one
  region had. It was lost with that region.
- **Cause:** A replica did without any file that one store had, while it gave a file up only for two.
- **Fix:** It also fetches a file that only one region's store shows, if a peer still keeps it. [Two real
  copies](../two-real-copies.md).
- **Test:** tests/origin/test_two_copies.py::test_an_empty_replica_fetches_just_the_files_that_are_in_one_store
- **Cost:** An empty replica asks two stores about each file instead of one, and while a store is down it asks its peers
  too; not measured.
- **Attempt to break it:** An independent tester ran two clusters with two mock stores from 0.3.0 through a
  rolling upgrade, store outages and losses, emptied replicas, revocations and restores. No file was lost or
  left unerased.
