# ci-paused-replica-gets-the-move

- **Found by:** CI
- **How it showed:** The test of a replica that misses a move waited 60 s in vain for it to call the old address. One of six repeats failed too.
- **Cause:** The test was wrong. It paused the replica, but left its links open, so the move waited in their buffers. If the replica applied it on waking before it dialled again, it had no reason to call the old address. The failed run's catalog had the new one.
- **Fix:** The two other replicas restart during the pause, before the move, so no link can carry it. The assertions and limits are the same. 72 of 72 repeats pass, and it fails if dialback shows a whole token.
  The like test with five replicas also leaves the links open. It passed 144 of 144 repeats, and is unchanged.
- **Test:** tests/cluster/test_dialback.py::test_one_of_three_that_is_cut_off_as_a_move_begins_shows_no_whole_token
- **Cost:** None.
- **Attempt to break it:** An independent reviewer read the change and the failed run's logs, and found the old test wrong and the new one as strict.
