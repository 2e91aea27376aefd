# authority-restore-hangs-replica-for-good

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a restore, an emptied replica could spin for good, and answer nothing.
- **Cause:** Once many tombstones had arrived, it looked up every version since the last look, and a restore
  skips about 10^12.
- **Fix:** It goes back from the newest version, only as far as records are kept.
- **Test:** tests/cluster/test_restores.py::test_many_revocations_and_then_a_restore_hang_no_node
- **Cost:** None known.
- **Attempt to break it:** An independent tester restored twice in the wake of 25,000 revocations, with a
  replica and a mirror that had been killed halfway through them. Every node caught up.
