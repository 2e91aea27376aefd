# authority-vouched-restore-outruns-survivor

- **Found by:** an independent tester of the fix for [authority-restore-signs-before-survivors-alarm](authority-restore-signs-before-survivors-alarm.md), which leaves this case
- **How it showed:** The only mirror missed a revocation. Of five replicas, three lost their disks and one was gone.
  The fifth had the revocation, and was paused for half a second at a time. After the restore, the tester ran the
  `keel vouch` that `keel status` printed, which names all three. In 4 of 4 restores `keel fetch` then delivered
  the revoked file, until the survivor's alarm and the end of the last beat. It delivered nothing in 3 of 3 with only
  two vouched for, nor in one where the missing replica came back empty and nobody vouched.
- **Cause:** Each round of a recovery makes a new list of the peers to wait for, as soon as a trusted majority has
  answered. The three are such a majority, so the next round drops a survivor whose answer merely comes last. In the
  simulator they went on about 3 s after the vouching, while the survivor was still copying.
- **Fix:** The list is carried into the next round, and only a peer that was silent for a whole round drops out.
- **Test:** tests/consensus/test_markers.py::test_a_vouched_restore_waits_for_a_survivor_whose_answers_come_last, which was an expected failure.
- **Cost:** A vouched majority waits a round longer for a survivor that has died.
