# authority-rejected-review-revokes-thousands

- **Found by:** an independent tester of the core
- **How it showed:** A `keel review --revoke` of 4,000 versions exited 1 with "review it again", and 3,000 were revoked.
- **Cause:** Stops were taken for ops that cannot object, so they had no trial. One on an advisory's word can. And saved
  parts were told of only if they had files.
- **Fix:** Such a write is tried whole first. If an objection still arises between two parts, the error says that others
  were saved.
- **Test:** tests/stops/test_overlaps.py::test_a_large_review_that_is_rejected_has_revoked_nothing. No test has an
  objection between two parts.
- **Cost:** The leader plans such a write twice. Not timed.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
