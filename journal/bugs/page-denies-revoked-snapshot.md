# page-denies-revoked-snapshot
- **Found by:** an independent tester of the page.
- **How it showed:** after `keel revoke` of a snapshot, the page and `keel review` said that it had no revocation, and `keel log` found no event.
- **Cause:** they looked up only the snapshot's own name, which has no leaf.
- **Fix:** a node reads a snapshot together with its builds. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/maven/test_snapshot_incident.py::test_a_revoked_snapshot_is_known_by_its_name`.
- **Cost:** a question about a snapshot reads all its project's leaves. Not measured.
- **Attempt to break it:** An independent tester tried the commands on snapshots with revoked, held and proposed builds
  mixed, and with three kinds of advisory. Two bugs showed: [a build's
  review](maven-review-denies-stop-of-snapshots-build.md) and [an exit
  code](maven-review-release-of-snapshot-exits-5.md).
