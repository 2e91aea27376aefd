# authority-merge-escapes-all-versions

- **Found by:** an independent tester
- **How it showed:** A late merge brought back a version that was published before `keel revoke --all-versions`, and it installed.
- **Cause:** That command left no trace but the versions that it knew.
- **Fix:** It notes its time for the project. A merge holds and lists each version that only the other history had published by then. It does not revoke them, since nobody was shown those.
- **Cost:** None known; not measured.
- **Test:** tests/authority/test_merge_rule.py::test_a_version_that_a_revocation_of_all_could_not_see_is_held
- **Attempt to break:** An independent tester found `authority-merge-still-escapes-all-versions`.
