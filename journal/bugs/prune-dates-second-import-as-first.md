# prune-dates-second-import-as-first

- **Found by:** an independent tester of the fixes
- **How it showed:** After a second import within the hour, `--keep 3` kept the test builds that were published between the two, and deleted the newest releases.
- **Cause:** The fix for imports took both for one command, and gave the second the first one's place.
- **Fix:** Where another publish lies between such versions, only what both readings supersede is deleted.
- **Test:** tests/deleting/test_choosing.py::test_a_publish_between_imported_versions_puts_neither_side_behind_it
- **Cost:** More than N versions may then stay.
