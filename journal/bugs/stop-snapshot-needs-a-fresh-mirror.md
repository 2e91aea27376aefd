# stop-snapshot-needs-a-fresh-mirror

- **Found by:** an independent tester
- **How it showed:** With the operator's mirror down, a revocation or hold of a Maven snapshot exited 4 and stopped nothing.
- **Cause:** After the authority had named the builds, the command still wanted a fresh beat and a mirror's proofs.
- **Fix:** If those do not come in 10 s, it stops what the authority has named.
- **Cost:** Without a mirror upstream cannot be asked, so an upstream's snapshot is stopped by its own name, with its later builds, as in an outage of upstream.
- **Test:** `tests/faults/test_hindered_writes.py::test_a_snapshot_is_stopped_without_any_mirror`
- **Attempt to break:** An independent tester only read the change, and saw no flaw.
