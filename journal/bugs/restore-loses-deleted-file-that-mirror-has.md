# restore-loses-deleted-file-that-mirror-has

- **Found by:** an independent tester
- **How it showed:** A deleted file that only a mirror had after a restore was erased there, and `--undo` still said "Restored".
- **Cause:** Mirrors gave lost bytes back only if those were allowed or held.
- **Fix:** They also keep and give back deleted ones that the catalog marks as lost. An undo of a lost file is refused, and a backup does not count one that is deleted.
- **Test:** tests/deleting/test_faults.py::test_a_restore_gets_deleted_bytes_from_a_mirror_and_no_undo_claims_lost_ones
