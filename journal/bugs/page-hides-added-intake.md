# page-hides-added-intake

- **Found by:** an independent tester of the web page
- **How it showed:** The page was all green, with no alerts, while an added intake node was dead.
- **Cause:** Replicas kept the intake nodes that they started with.
- **Fix:** The catalog lists them. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/incident/test_page_claims.py::test_an_intake_node_that_was_added_later_is_shown_when_it_dies`
- **Cost:** none known
- **Attempt to break it:** An independent tester only read the change, and found nothing.
