# authority-merge-revives-ended-hold

- **Found by:** an independent tester
- **How it showed:** A merge held a released version again.
- **Cause:** A hold of the project erased the ended holds within it, which were the only evidence of the release.
- **Fix:** It erases only exemptions. A release passes over an ended hold that is older than the wider one.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_release_is_remembered_past_a_wider_hold
- **Attempt to break:** An independent tester only read it.
