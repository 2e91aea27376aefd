# store-one-bit-in-index-destroys-files

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After one flipped bit in the blob index's log and a kill, the replica cut 8 of 8 confirmed files
  off its pack.
- **Cause:** SQLite drops the rows after a damaged frame in silence, and the next append took their records for a killed
  writer's leftovers.
- **Fix:** A durable store indexes whatever follows a pack's known length before it appends or cuts. [Durable
  first](../durable-first.md).
- **Test:** tests/blobs/test_lost_rows.py::test_a_flipped_bit_in_the_index_log_costs_no_blob
- **Cost:** One more query and one small read for each write; not measured.
- **Attempt to break it:** An independent tester killed replicas in 59 rounds under publishes and
  revocations. All 6,836 confirmed files were served, and none of the last 600 revoked ones was on a disk.
  Damage to the index and failed syncs were not tried.
