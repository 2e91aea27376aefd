# page-explains-allowed-as-stopped
- **Found by:** an independent tester of the page.
- **How it showed:** an overruled advisory stood under "Why it is stopped", below "allowed".
- **Cause:** the heading was the same for any finding.
- **Fix:** it depends on whether any stop is in force.
- **Test:** `tests/incident/test_page_claims.py::test_an_overruled_advisory_is_not_given_as_why_it_is_stopped`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
