# store-audit-never-reaches-the-end

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** In a store that failed for 4 s in every 14, a lost copy at the end of the listing was never
  repaired.
- **Cause:** Every failure began the audit again at the first key.
- **Fix:** It goes on from the last page that it has compared ([design](../stores-that-are-slow-or-odd.md)).
- **Test:** tests/origin/test_listings.py::test_an_audit_goes_on_where_a_failure_has_ended_it
- **Cost:** A pass that has met an outage is followed by a whole one.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
