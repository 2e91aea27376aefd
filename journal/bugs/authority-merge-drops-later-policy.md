# authority-merge-drops-later-policy

- **Found by:** an independent tester
- **How it showed:** A late merge dropped a stricter policy and the end of a waiver, with no line in the log.
- **Cause:** Every group of settings but the cluster's stayed ours.
- **Fix:** One table has each group's rule. The policy merges rule by rule, and waivers one by one. See [how settings merge](../how-settings-merge.md).
- **Test:** tests/authority/test_merged_settings.py::test_the_policy_merges_rule_by_rule
