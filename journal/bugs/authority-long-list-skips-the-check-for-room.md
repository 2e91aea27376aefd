# authority-long-list-skips-the-check-for-room

- **Found by:** an independent tester of [the check for room](../room-for-an-entry.md)
- **How it showed:** On full disks, a list of 7,800 files by name filled the replicas' logs, and all installs were refused.
- **Cause:** For a list of 5,000 or more, only the plain targets were estimated, and no part was tried.
- **Fix:** Parts with other targets are tried like any write's.
- **Test:** tests/faults/test_full_replicas.py::test_the_other_targets_of_a_long_list_are_checked_too
- **Cost:** None known.
