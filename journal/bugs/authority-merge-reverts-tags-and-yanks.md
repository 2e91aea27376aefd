# authority-merge-reverts-tags-and-yanks

- **Found by:** an independent tester
- **How it showed:** A merge left `latest` at the old version, brought back a deprecation, and listed no loss.
- **Cause:** Tags and notices were decided by who had touched the project.
- **Fix:** Each goes by its own last line, and the change that gives way is logged. See [the rule](../one-rule-for-merges.md).
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_tag_and_a_notice_go_to_the_history_that_changed_them
- **Attempt to break:** An independent tester found `authority-merge-undoes-restated-tag`.
