# authority-resent-write-outlives-its-id

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A publish with a tag that was sent again after 16 colliding writes moved `latest` back.
- **Cause:** An id that had been pushed out of its list was taken for new.
- **Fix:** The leader answers that its fate is unknown. See [Writes that take long](../long-writes.md).
- **Test:** `tests/authority/test_long_writes.py::test_a_write_that_is_sent_again_undoes_nothing_however_many_came_since`
- **Cost:** One optional field each in a write and in a leader's answer. After some 65,000 other writes, a repeated attempt fails even if the first was never saved.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
