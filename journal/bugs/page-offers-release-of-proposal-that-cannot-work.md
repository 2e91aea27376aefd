# page-offers-release-of-proposal-that-cannot-work
- **Found by:** an independent tester of the page.
- **How it showed:** a project whose version awaited a second person offered "End the hold", which ended nothing.
- **Cause:** the page took every person's hold within a target as ended by its release.
- **Fix:** a proposed revocation counts only for the target that it was made for. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/incident/test_page_claims.py::test_a_proposed_revocation_is_ended_where_that_can_work`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
