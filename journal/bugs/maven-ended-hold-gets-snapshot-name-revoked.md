# maven-ended-hold-gets-snapshot-name-revoked
- **Found by:** an independent tester of the page.
- **How it showed:** after a hold on a snapshot's own name had ended, `keel revoke` of the snapshot exited 5 and revoked that name for good.
- **Cause:** any leaf under the name counted as a reason to stop it, also the one that an ended hold leaves.
- **Fix:** only files or an upstream count. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/maven/test_snapshot_incident.py::test_an_ended_hold_on_the_name_does_not_get_the_name_revoked`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
