# merge-revives-ended-waiver

- **Found by:** an independent tester of the fixes
- **How it showed:** A waiver that only an absent mirror knew was ended after the restore, and the merge put it in force. A renewal was lost to the backup's expiry.
- **Cause:** Ending a waiver that is not there saved nothing, and an expiry counted as a person's end.
- **Fix:** A person's end is always saved with its version, and only such an end beats a waiver.
- **Test:** tests/authority/test_merged_settings.py::test_a_person_ends_a_waiver_that_only_the_other_history_has
