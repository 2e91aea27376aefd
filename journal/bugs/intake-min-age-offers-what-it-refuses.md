# intake-min-age-offers-what-it-refuses

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Once `min-age` was set, pip and npm chose a young release and were refused it.
- **Cause:** The age was checked only for files that were not yet listed.
- **Fix:** A look drops listed files that are too young, and lists them again in time.
  [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_restarts.py::test_a_new_minimum_age_takes_young_files_off_a_listing_until_they_are_old
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
