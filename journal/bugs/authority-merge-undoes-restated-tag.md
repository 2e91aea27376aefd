# authority-merge-undoes-restated-tag

- **Found by:** an independent tester
- **How it showed:** After a restore, a tag and a deprecation were set to the values that the backup had. A late merge replaced both by earlier changes.
- **Cause:** A write that changed nothing left no line in the audit log, by which a merge dates changes. And the agent sent no write for a notice that `npm deprecate` had left equal.
- **Fix:** A package's tag or notice is logged whenever it is stated. The page that npm edits has an invisible mark after each notice, so the agent can tell which ones the user has stated.
- **Cost:** Such a write, and a retry of one, now makes a version of the catalog and a line.
- **Test:** `tests/authority/test_merge_rule.py::test_a_tag_and_a_notice_that_are_set_to_what_they_were_count_as_changed`
- **Attempt to break:** An independent tester found `authority-merge-undoes-repeated-push`.
