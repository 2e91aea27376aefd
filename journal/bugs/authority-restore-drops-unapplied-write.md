# authority-restore-drops-unapplied-write

- **Found by:** an independent tester of the operator's tools, by reading the code
- **How it showed:** Two of three replicas and the mirror lost their disks. The third had a confirmed revocation
  in its log, and not yet in its catalog, a state that the test makes by putting an earlier catalog back. It
  followed the restore with no alarm, and the replicas served without the revocation.
- **Cause:** Only catalogs are compared, and a replica that starts does not know which entries are committed.
- **Fix:** Before a catalog replaces its log, a replica applies the entries that the log itself proves to be
  committed: those up to the last that is followed by one of the same term.
  [The log's last entry](authority-restore-drops-survivors-last-entry.md) stays open.
- **Test:** tests/cluster/test_restores.py::test_a_survivor_keeps_a_revocation_that_it_had_yet_to_apply
- **Cost:** A replica that lags applies its own entries before it copies a catalog. Not measured.
- **Attempt to break it:** An independent tester read the rule against `propose`, here and in 0.3.0. Both append only
  once the whole log is applied, and the tester found no way to apply an entry that was not committed. `make sim`
  passed 3,000 seeds. The test fails without the change, and passed three times on busy cores. No other case of an
  unapplied entry was run on a real cluster.
