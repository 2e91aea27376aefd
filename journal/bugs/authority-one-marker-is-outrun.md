# authority-one-marker-is-outrun

- **Found by:** an independent tester of the fixes to recovery.
- **How it showed:** All three disks were put back from before a revocation, and two replicas had rebooted. In about one
  start of three no alarm came, and the revoked file installed.
- **Cause:** Only the marker's own replica judged by it. If the other two ended their recovery first, they were a
  trusted majority for it, and it did not judge at all.
- **Fix:** An untrusted answer carries what its marker shows, and each replica judges by all answers
  ([design](../never-lose-by-recovering.md)). Holding that answer back instead would have left three such replicas
  waiting for each other.
- **Test:** tests/consensus/test_recovery.py::test_whoever_recovers_first_has_heard_what_each_marker_shows, and
  tests/cluster/test_restores.py::test_replicas_whose_markers_prove_a_loss_sign_nothing[2]. Neither was seen to fail
  without the fix: the first needs its field, and the old code won the race in the one run of the second. A script of six
  such starts failed before the fix and passes with it.
- **Cost:** One more field in a message. 0.3.0 ignores it, so its replicas can still win the race.
- **Attempt to break it:** An independent tester killed all three replicas 12 times under revocations, during a
  rolling upgrade from 0.3.0. Each time only the leader kept its marker, and every other time it lost its disk. No
  false alarm came, and all three served again.
