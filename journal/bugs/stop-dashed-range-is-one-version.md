# stop-dashed-range-is-one-version

- **Found by:** an independent tester
- **How it showed:** `keel revoke --from` of `1.0.1-1.0.3 || 2.0.0` exited 0 with only 2.0.0 revoked.
- **Cause:** `_releases` hands what it doubts to `read_range`, whose `_EXACT` takes it for one prerelease.
- **Fix:** None yet. It is [open](../open/stop-dashed-range-is-one-version.md).
- **Test:** tests/known_bugs/test_remainders_stops.py::test_a_range_with_a_dash_is_not_taken_for_one_prerelease, which is expected to fail
