# store-forgotten-pack-is-overwritten

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** After one flipped bit, a publish destroyed 6 of 6 confirmed files, and so did a start with an old
  revocation.
- **Cause:** A pack that the index had lost gave its number to a new one, which emptied it. Every erasure also cut the
  open pack to the index's length.
- **Fix:** The first write after a start compares every pack on disk with the index, and a number that is on disk is
  never taken again. [Durable first](../durable-first.md).
- **Test:** tests/blobs/test_lost_rows.py::test_a_flipped_bit_in_the_index_log_costs_no_blob, and
  ::test_a_blob_whose_row_is_lost_is_erased_and_its_neighbour_is_not
- **Cost:** One small read of each pack after a start; not measured.
- **Attempt to break it:** An independent tester killed replicas in 59 rounds under publishes and
  revocations. All 6,836 confirmed files were served, and none of the last 600 revoked ones was on a disk.
  Damage to the index and failed syncs were not tried.
