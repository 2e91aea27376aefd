# intake-dead-feed-keeps-withdrawn-hold

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** After a restart, one dead feed kept a hold that the other feed had withdrawn.
- **Cause:** Nothing said which ids the dead one had named.
- **Fix:** Intake keeps each feed's ids in a file, which is written before their holds are saved.
  [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_restarts.py::test_a_dead_feed_keeps_only_the_holds_that_it_has_named
- **Cost:** A new file for each feed, at format 1, which is rewritten when the feed has a new id. An emptied node
  behaves as before.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
