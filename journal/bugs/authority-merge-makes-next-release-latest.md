# authority-merge-makes-next-release-latest

- **Found by:** an independent tester
- **How it showed:** One history published 1.1.0, and the other 2.0.0 under the tag `next`. After the merge `latest` was 2.0.0.
- **Cause:** A publish with no tag removes `latest`, which is then implied by the highest version. That removal won, and took in the other history's versions. It came with the fix of `authority-merge-reverts-tags-and-yanks`.
- **Fix:** If one history has written `latest` down and the other's removal wins, the version that the latter implied is written down.
- **Cost:** None known; not measured.
- **Test:** `tests/authority/test_merge_rule.py::test_a_merge_makes_no_version_latest_that_neither_history_did`
- **Attempt to break:** An independent tester found `authority-merge-makes-backport-latest`.
