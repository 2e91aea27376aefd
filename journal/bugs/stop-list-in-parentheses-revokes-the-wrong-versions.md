# stop-list-in-parentheses-revokes-the-wrong-versions

- **Found by:** an independent tester
- **How it showed:** `keel revoke --from` of `stealer (1.0.1, 1.0.4)` revoked 1.0.2 and 1.0.3, left both named releases, and exited 0. `keel who` missed their machines.
- **Cause:** `read_range` reads intervals outside Maven too, and takes only `[a,b]` for a possible list.
- **Fix:** None yet. It is [open](../open/stop-list-in-parentheses-revokes-the-wrong-versions.md).
- **Test:** tests/known_bugs/test_remainders_stops.py::test_two_versions_in_parentheses_are_not_taken_for_those_between_them, which is expected to fail
