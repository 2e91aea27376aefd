# intake-undated-version-hides-removals

- **Found by:** an independent tester of the fixes to intake.
- **How it showed:** Under a minimum age, upstream answered 403 for the POM of one new version. A version that it had
  removed went on installing, and a new project with such a version could not be listed.
- **Cause:** The fix of maven-min-age-range-stays-behind asks for each version's date, and one failure ended the whole
  look.
- **Fix:** That version stays undated, and so unlisted. Any failure but a block gives a warning after the removals are
  saved, and makes a first listing unavailable rather than short.
- **Test:** tests/intake/test_addressed.py::test_a_version_that_cannot_be_dated_hides_no_removal
- **Cost:** none known.
- **Attempt to break it:** An independent tester ran the reproduction, which passes, and read the change.
  Nothing was found.
