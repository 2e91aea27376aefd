# upgrade-election-shuts-out-remaining-replicas

- **Found by:** an independent tester
- **How it showed:** Once a bare majority was upgraded, an election ended the other replicas. One further crash then stopped all revocations.
- **Cause:** A new leader went to the new format by itself.
- **Fix:** Only `keel admin finish-upgrade` does. See [the design](../finishing-an-upgrade.md).
- **Cost:** One more step in an upgrade, and new features wait for it.
- **Test:** tests/migration/test_finishing.py::test_an_election_shuts_out_no_replica_and_no_machine
