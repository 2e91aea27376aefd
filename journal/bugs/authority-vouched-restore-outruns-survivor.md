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
- **Attempt to break it:** An independent tester repeated the restore on five real replicas, and vouched for the three.
  With the survivor paused for 0.5 s at a time (4 restores) or 1.5 s (2), `keel fetch` delivered nothing before the
  alarm. Without the fix it delivered the revoked file in 1 of 2 restores at 0.5 s. With pauses of 4 s it did so in 2
  of 2 despite the fix: [that case is open](authority-vouched-restore-drops-stalled-survivor.md). When the survivor was
  killed just before the vouching, a fetch worked 4.4 s after it (4.3 s without the fix), and when it never started,
  2.8 s. When it was frozen, the restore needed [a second vouching](authority-vouch-for-empty-disk-is-forgotten.md),
  with and without the fix. The simulator passed 1,000 seeds. The test fails without the change, and passed three
  times on busy cores.
