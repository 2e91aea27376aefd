# node-full-btrfs-blocks-revocations

- **Found by:** a reading of the manual, which admitted a part of it
- **How it showed:** On a btrfs image of 600 MB that another writer kept full, the only replica could not write its log, died of SIGBUS, and then refused to start, calling its sound catalog damaged.
- **Cause:** Copy on write needs new blocks for every write, so the room that is set aside is of no use, and a write to LMDB's mapped lock file fails. An audit that crashed was always taken for damage.
- **Fix:** The folders of the log and of each new catalog get `FS_NOCOW_FL` before their files are made. On the same image, 8 of 8 revocations were then saved with 0 bytes free. An audit that ends in SIGBUS on a full disk counts as incomplete. A file that is deleted in need was rejected: the writer that filled the disk takes that room too. ZFS has no such flag, and was not tried. There a full disk still stops the log, so beats end and installs are refused: an outage, and no wrong answer.
- **Cost:** btrfs keeps no checksums for those files, nor for a replica's blobs. keel has its own.
- **Test:** `tests/faults/test_full_authority.py::test_a_catalog_that_a_full_disk_keeps_from_opening_is_not_taken_for_damaged`, and `test_the_catalog_and_the_log_are_made_without_copy_on_write` there, with mocked flags, since only root can mount btrfs
- **Attempt to break:** None yet.
