# store-publish-rests-on-one-store

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** Bytes that were already stored were published under a new name after one store was lost. The
  publish was confirmed on 0 of 3 replicas, and lost with the other store.
- **Cause:** The leader took no upload and made no copies of bytes that any one store had.
- **Fix:** It skips them only if stores of two regions have them. [Two real copies](../two-real-copies.md).
- **Test:** tests/origin/test_two_copies.py::test_known_bytes_that_one_store_has_are_published_to_a_majority
- **Cost:** While a store is down, known bytes are uploaded again.
- **Attempt to break it:** An independent tester ran two clusters with two mock stores from 0.3.0 through a
  rolling upgrade, store outages and losses, emptied replicas, revocations and restores. No file was lost or
  left unerased.
