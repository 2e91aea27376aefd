# merge-lifts-restriction-stated-again

- **Found by:** an independent tester of the fixes
- **How it showed:** A late merge lifted a prefix that had been restricted again after the restore.
- **Cause:** The first merge by prefix took a prefix that a command had stated again for untouched.
- **Fix:** A prefix is opened only by a change that is later than all the other history's commands. Otherwise it stays, and `keel status` names it.
- **Test:** tests/authority/test_merged_settings.py::test_restrictions_merge_by_prefix
- **Cost:** A lifting or an `--allow` that only a late mirror knows has to be repeated, if any restriction was saved since.
