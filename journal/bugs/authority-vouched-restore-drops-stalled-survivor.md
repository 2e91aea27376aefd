# authority-vouched-restore-drops-stalled-survivor

- **Found by:** an independent tester of the fix for [authority-vouched-restore-outruns-survivor](authority-vouched-restore-outruns-survivor.md), which leaves this case
- **How it showed:** As in that bug, on five real replicas, but the survivor was paused for 4 s at a time. In 2 of 2
  restores `keel fetch` delivered the revoked file, 5 and 11 s after the `keel vouch` that `keel status` printed.
  With pauses of 1.5 s it delivered nothing in 2 of 2.
- **Cause:** A vouched majority drops a peer that is silent for a whole round, which can be as short as 2.5 s. It cannot
  tell a stalled survivor from a dead one. `keel status` names all three although two and the survivor are a majority.
- **Fix:** None. It is open.
- **Attempt:** None: it was found too late for a change to be tested. What is left to try is for `keel status` to name
  only as many replicas as make a majority with the survivors that answer.
- **Test:** tests/known_bugs/test_restore.py::test_a_vouched_restore_waits_for_a_survivor_that_stalls_for_seconds
