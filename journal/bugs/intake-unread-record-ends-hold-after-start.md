# intake-unread-record-ends-hold-after-start

- **Found by:** an independent tester of intake
- **How it showed:** After a restart, one feed's damaged record let another feed's narrower one end a hold.
- **Cause:** A feed that had been read counted as having spoken on every id.
- **Fix:** That is decided for each id ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_lost_holds.py::test_a_record_that_is_unread_since_a_start_keeps_its_holds
- **Cost:** If a record has left one feed for good, only a person can end that id's holds after a restart.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
