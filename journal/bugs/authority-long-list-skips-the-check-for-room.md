# authority-long-list-skips-the-check-for-room

- **Found by:** an independent tester
- **How it showed:** On full disks, a revocation of 7,800 files by name was saved in part. The replicas' logs filled, and installs exited 4.
- **Cause:** For a list of 5,000 or more, the check for room counts only plain targets, and the other steps go unchecked.
- **Fix:** None yet. It is [open](../open/authority-long-list-skips-the-check-for-room.md).
- **Test:** tests/known_bugs/test_remainders_stops.py::test_a_long_list_on_a_full_disk_leaves_room_for_a_small_revocation, which is expected to fail
