# intake-full-replica-drops-advisory

- **Found by:** an independent tester of intake
- **How it showed:** On a full replica, an advisory that shared a batch with an admission was dropped for good.
- **Cause:** The refusal of the upload ended the whole batch, and a refused advisory was never sent again.
- **Fix:** Writes with no upload have batches of their own, and a refused advisory is sent again after each reading
  ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_lost_holds.py::test_a_hold_shares_no_batch_with_an_upload_that_is_refused, and
  ::test_a_rejected_advisory_is_sent_again_after_the_next_reading
- **Cost:** None known.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
