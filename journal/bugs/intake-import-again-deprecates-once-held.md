# intake-import-again-deprecates-once-held

- **Found by:** an independent tester of intake
- **How it showed:** A second import deprecated a version again after that had been taken back, if the version had ever
  been held.
- **Cause:** A release's leaf with no notice could be there for either cause.
- **Fix:** The leaf says that its notice was taken back ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_import_again.py::test_a_deprecation_that_was_taken_back_stays_so_after_a_hold
- **Cost:** A notice that was taken back under 0.3.0 has no such mark, and returns if the version has had a hold.
- **Attempt to break it:** an independent tester only ran the bug's script again, which passed.
