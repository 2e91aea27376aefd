# access-proposal-ignores-later-overruling

- **Found by:** an independent tester of the core
- **How it showed:** `keel review --revoke` beyond the daily limit held a version again that someone had overruled while
  its question was open.
- **Cause:** The advisory was checked only for an op that was still a revocation, and not for one that had become a
  hold.
- **Fix:** It is checked for both.
- **Test:** tests/stops/test_overlaps.py::test_a_proposal_holds_nothing_that_was_overruled_while_it_asked
- **Cost:** None known.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
