# authority-merge-takes-advisory-for-release

- **Found by:** an independent tester
- **How it showed:** A late merge dropped a person's hold that nobody had released, and the project installed.
- **Cause:** A long-ended hold was dated by the latest hold or release at its key, which was an advisory's.
- **Fix:** Each owner's hold is dated by the line that has its own version. Exemptions had the same mistake, and are dated so too. See [the rule](../one-rule-for-merges.md).
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_nothing_that_concerns_an_advisory_ends_a_persons_hold, and the test after it
- **Attempt to break:** An independent tester only read it.
