# authority-merge-makes-backport-latest

- **Found by:** an independent tester
- **How it showed:** One history published 2.0.0 as `latest`, and the other then 1.0.1 with no tag. The merge made 1.0.1 `latest`.
- **Cause:** The fix of `authority-merge-makes-next-release-latest` looked at one history's versions alone.
- **Fix:** The other history's `latest` counts among them.
- **Cost:** None known; not measured.
- **Test:** `tests/authority/test_merge_rule.py::test_a_backport_takes_latest_from_no_higher_version`
- **Attempt to break:** None yet.
