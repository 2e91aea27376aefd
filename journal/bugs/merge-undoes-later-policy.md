# merge-undoes-later-policy

- **Found by:** an independent tester of the fixes
- **How it showed:** A late merge brought in an older removal of a licence, which a policy that was applied after the restore denied.
- **Cause:** The first merge rule by rule took a rule that an apply had stated again for untouched.
- **Fix:** A rule is loosened only by a change that is later than the other history's last apply. While a node is left out, an unchanged apply leaves a line too. The other history's release of a file does not count if it denied less.
- **Test:** tests/authority/test_merged_settings.py::test_an_earlier_change_loosens_no_policy_that_was_applied_since
