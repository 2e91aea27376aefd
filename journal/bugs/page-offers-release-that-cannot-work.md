# page-offers-release-that-cannot-work
- **Found by:** an independent tester of the page.
- **How it showed:** "End the hold" on a version that was held by its digest answered "still stopped" each time.
- **Cause:** the button showed for any person's hold that covers the target, but a release ends only those on it or within it.
- **Fix:** the button shows only for those. Otherwise the page points to the hold's own target.
- **Test:** `tests/incident/test_page_claims.py::test_a_hold_on_bytes_is_ended_on_the_bytes`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
