# intake-feed-outage-drops-read-record

- **Found by:** an independent tester of intake
- **How it showed:** A record that was read while the replicas were down held nothing after their return, as long as the
  feed was down.
- **Cause:** Only a good reading tried the save again.
- **Fix:** The adviser tries again by itself, and admissions wait for it ([design](../what-intake-has-saved.md)).
- **Test:** tests/intake/test_lost_holds.py::test_a_record_that_could_not_be_saved_is_saved_though_its_feed_is_down
- **Cost:** Admissions are unavailable while holds cannot be saved.
- **Attempt to break it:** an independent tester ran the bug's script again, and tried to keep admissions waiting with 1,080 malformed or very large records, also across a restart. They went on.
