# store-listing-without-token-never-ends

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** The leader asked for 1,816 pages of a listing that has 2, and the status was clean.
- **Cause:** A truncated page without a marker was asked for again.
- **Fix:** A listing fails if its next request would repeat an earlier one. [A store's answers](../a-stores-answers.md).
- **Test:** tests/origin/test_answers.py::test_a_listing_that_leads_to_no_next_page_fails
- **Cost:** Such a store cannot be audited, and is reported as refusing writes.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
