# import-after-restore-brings-deleted-versions-back

- **Found by:** an independent tester
- **How it showed:** The import that brings back a restore's lost files also published every deleted version.
- **Cause:** Freed bytes were taken for lost ones. Correcting a date ended a deletion too.
- **Fix:** An import neither sends nor dates a deleted file.
- **Test:** tests/intake/test_import_dates.py::test_an_import_after_a_restore_leaves_deleted_files_alone
