# authority-one-bit-in-backup-loses-neighbours

- **Found by:** an independent tester of the operator's tools
- **How it showed:** One flipped bit in a backup made a restore leave out 43 of 300 files, in silence.
- **Cause:** The restore trusted a record's length that led into zeros, and counted nothing afterwards. An earlier fix caused this.
- **Fix:** A length counts only if the catalog names the content's digest, and lacking files are named. The rebuild of an index no longer makes that jump ([design](../what-an-older-copy-may-decide.md#a-records-length)).
- **Test:** tests/cluster/test_backups.py::test_a_flipped_length_costs_a_restore_one_file_which_it_names, and tests/blobs/test_faults.py::test_a_flipped_length_costs_a_rebuild_no_other_blob
- **Cost:** A restore looks up each blob in the catalog and goes through that once more, with one more request for each file in a store. Not measured.
- **Attempt to break it:** An independent tester restored 110 blobs with held, revoked and large files among them, and
  lost none. With two stores that had lost or damaged copies, the restore named just the file that neither they nor the
  backup had. No other bits were flipped.
