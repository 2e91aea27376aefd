# intake-slow-writes-put-feeds-off

- **Found by:** the check of the promises, on a slowed disk
- **How it showed:** At `max-age` 15 s a feed's change must show within 10 s. With syncs of 150 ms on busy cores, it took 6 to 24 s.
- **Cause:** The pause between two readings began once the last one's holds were saved. So a change that came just after a reading waited for two savings and a pause.
- **Fix:** The time of saving counts as part of the pause. A saving still takes two writes in turn, and feeds save one at a time, so it can outlast the check's 5 s where an entry of the log takes a second ([design](../slow-disks-and-busy-cores.md)).
- **Cost:** None.
- **Test:** `tests/intake/test_polling.py`, which failed before
- **Attempt to break:** None yet.
