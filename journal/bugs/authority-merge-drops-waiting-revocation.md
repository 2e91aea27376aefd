# authority-merge-drops-waiting-revocation

- **Found by:** an independent tester
- **How it showed:** After a merge, a revocation no longer awaited its second person, and the next hold freed its copy.
- **Cause:** Of two active holds of people, ours was kept whole.
- **Fix:** The one that has changed wins. If both have, they are joined, with the proposal. See [the rule](../one-rule-for-merges.md).
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_revocation_that_awaits_a_second_person_still_does
- **Attempt to break:** An independent tester only read it.
