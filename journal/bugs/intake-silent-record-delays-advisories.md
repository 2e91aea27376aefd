# intake-silent-record-delays-advisories

- **Found by:** an independent tester of intake
- **How it showed:** One record whose address hung delayed the feed's other advisories by over 80 s.
- **Cause:** A reading ended only with its last request.
- **Fix:** Requests outlast a reading, and take turns. The reproduction's hold came after 10 s
  ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_slow_items.py::test_silent_records_delay_no_other_and_count_when_they_come
- **Cost:** While a record hangs, each reading takes 4 to 8 s longer.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
