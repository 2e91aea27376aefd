# page-denies-revoked-snapshot
- **Found by:** an independent tester of the page.
- **How it showed:** after `keel revoke` of a snapshot, the page and `keel review` said that it had no revocation, and `keel log` found no event.
- **Cause:** they looked up only the snapshot's own name, which has no leaf.
- **Fix:** a node reads a snapshot together with its builds. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/maven/test_snapshot_incident.py::test_a_revoked_snapshot_is_known_by_its_name`.
- **Cost:** a question about a snapshot reads all its project's leaves. Not measured.
