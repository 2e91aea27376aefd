# store-old-folder-drops-the-only-copies

- **Found by:** an independent tester of the fixes to the operator's folder.
- **How it showed:** `set-stores` exited 0 and kept only a store that had been dropped since the folder's backup, or one
  of three that had been down. 10 of 10 later files were unavailable.
- **Cause:** The guard took the folder's list for the one in use, and a first store for filled.
- **Fix:** The replicas say which stores they use, and the leader confirms one that stays. See
  [Dropping a store](../the-operators-folder.md#dropping-a-store).
- **Test:** tests/origin/test_operating.py::test_an_older_folder_drops_no_stores_that_it_never_knew and
  ::test_a_first_store_that_has_missed_files_does_not_stay_alone
- **Cost:** The command waits up to 10 s for the replicas. Dropping a working store waits up to 60 s for the leader's
  audit, and is refused while that goes on.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
