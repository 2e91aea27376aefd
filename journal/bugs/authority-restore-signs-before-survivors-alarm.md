# authority-restore-signs-before-survivors-alarm

- **Found by:** an independent tester of the operator's tools
- **How it showed:** The only mirror missed a revocation, and two of three replicas lost their disks. The third
  had the revocation, and was slow. In 6 of 8 restores the revoked file installed for about `max-age`, before
  that replica's alarm stopped all installs.
- **Cause:** The restored replica and the empty one are a majority as soon as the empty one has the catalog.
  The survivor finds the loss only once it has copied the catalog too, so the two copies raced.
- **Fix:** A replica that has a fresh restore stays recovering until each peer that answered with earlier data
  has taken it. A peer that was left running would wait for a leader, so it is told to recover again. Each new
  round of the recovery forgets a peer that has fallen silent, so `keel vouch` goes on without it as before.
  Changing only the runbook, to leave a survivor running, was not tried: it fails whoever stops it anyway.
  The tester's script now finds the file refused, and the alarm raised, in 3 of 3 restores.
- **Test:** tests/consensus/test_markers.py::test_a_restore_waits_until_a_survivor_has_copied_it, and
  `test_a_restore_goes_on_without_a_survivor_that_answered_and_is_gone` beside it
- **Cost:** A restore or a repair signs only once the slowest replica with data has copied the catalog. One that
  answers and cannot copy must be stopped, and the others vouched for. `keel status` names it. A recovery's
  request has one more field, which earlier releases ignore.
- **Attempt to break it:** An independent tester ran restores and repairs on real clusters. With five replicas and a
  slow survivor nothing was delivered before the alarm, unless a majority was vouched for:
  [that case needed another fix](authority-vouched-restore-outruns-survivor.md). Repairs beside one survivor of three and of five
  served within 5 s. A survivor with a full disk held the restore up and was named, and stopping it and vouching ended
  that. A replica of 0.3.0 ignores the new field. Stopped first, as the runbook says, it followed the restore. Left
  running, it held the restore up until it was restarted on this release. The first test fails without the change in
  all six forms, and both passed three times on busy cores.
