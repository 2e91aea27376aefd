# authority-merge-still-escapes-all-versions

- **Found by:** an independent tester
- **How it showed:** A merged version still escaped `--all-versions` if it had once been released, or if that command had found all known versions revoked.
- **Cause:** The merge's hold has no line, so the older release ended it. And the command noted its time only if it changed a leaf.
- **Fix:** The hold is placed again after the leaves are merged, and the time is always noted.
- **Cost:** Repeating that command makes a new version of the catalog.
- **Test:** tests/authority/test_merge_rule.py::test_no_earlier_release_or_revocation_gets_a_version_past_one_of_all
- **Attempt to break:** An independent tester found `authority-merge-exempt-file-escapes-all-versions`.
