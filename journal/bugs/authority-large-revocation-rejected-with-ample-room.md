# authority-large-revocation-rejected-with-ample-room

- **Found by:** an independent tester
- **How it showed:** With 1,094 MiB free, a revocation of 150,000 targets was rejected. 0.6.0 saved it in 195 MiB.
- **Cause:** `Deferral.size` counts four leaves with the whole reason for every target, once any has an entry, and `_cost` takes eight times that.
- **Fix:** None yet. It is [open](../open/authority-large-revocation-rejected-with-ample-room.md).
- **Test:** tests/known_bugs/test_remainders_stops.py::test_a_long_list_is_revoked_if_the_disk_has_room_for_it, which is expected to fail
