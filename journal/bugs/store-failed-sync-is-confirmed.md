# store-failed-sync-is-confirmed

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A follower's sync of a folder failed once. Asked again, it gave its receipt, and a power cut with
  the loss of the leader's disk lost the confirmed file.
- **Cause:** A large blob's row was written before its name was synced, so after the failure the row and the file both
  said that it was there.
- **Fix:** In a durable store the row comes last, and a row left from a lost copy is deleted first. [Durable
  first](../durable-first.md).
- **Test:** tests/blobs/test_lost_rows.py::test_a_large_blob_counts_only_once_its_name_is_synced
- **Cost:** An erasure on a replica also tries to unlink each digest's file; not measured.
- **Attempt to break it:** An independent tester killed replicas in 59 rounds under publishes and
  revocations. All 6,836 confirmed files were served, and none of the last 600 revoked ones was on a disk.
  Damage to the index and failed syncs were not tried.
