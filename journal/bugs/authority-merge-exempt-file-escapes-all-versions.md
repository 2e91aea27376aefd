# authority-merge-exempt-file-escapes-all-versions

- **Found by:** an independent tester
- **How it showed:** A file that had been released from a hold installed after `revoke --all-versions` in the other history and a late merge, while the log called its version held.
- **Cause:** The merge held the version and, unlike a person's hold, ended no exemption within it.
- **Fix:** It ends those, and adds its reason to a hold that is there.
- **Cost:** None known; not measured.
- **Test:** `tests/authority/test_merge_rule.py::test_nor_does_an_exemption_of_its_file`
- **Attempt to break:** None yet.
