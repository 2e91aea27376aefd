# store-one-bucket-under-two-names

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With one bucket listed under two host names, every replica gave up its copy and the status was
  clean. The file went with that server.
- **Cause:** Only the text of the addresses was compared, and the configured regions were believed.
- **Fix:** Each replica writes a random value through both addresses and reads it back. Only pairs that prove different
  count as two regions. [Two real copies](../two-real-copies.md).
- **Test:** tests/origin/test_two_copies.py::test_one_bucket_under_two_addresses_counts_as_one_store, and
  ::test_a_second_address_of_its_own_regions_bucket_confirms_no_publish
- **Cost:** Five requests for each pair of stores at a replica's start, and one small object for each replica in each
  bucket. Two buckets on one server still pass for two stores.
- **Attempt to break it:** An independent tester ran two clusters with two mock stores from 0.3.0 through a
  rolling upgrade, store outages and losses, emptied replicas, revocations and restores. No file was lost or
  left unerased. Aliases were not tried.
