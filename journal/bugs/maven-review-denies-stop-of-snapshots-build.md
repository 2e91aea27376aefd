# maven-review-denies-stop-of-snapshots-build

- **Found by:** an independent tester of the fixes to the page
- **How it showed:** After `keel revoke` or `keel hold` of an upstream's snapshot, `keel review` said of a refused build
  that it has "no revocation or hold".
- **Cause:** A node read a snapshot with its builds, but not a build with its snapshot, as clients do.
- **Fix:** `keel review`, `keel log` and the page also read what people have decided on the snapshot's name and on the
  build that stands for earlier ones ([design](../what-the-page-may-claim.md#what-a-second-look-found)).
- **Test:** tests/maven/test_snapshot_incident.py::test_a_build_is_known_to_be_stopped_with_its_snapshot
- **Cost:** A node reads the project's leaves to answer about one build; not measured.
- **Attempt to break it:** an independent tester overruled and revoked snapshots and their builds, under advisories on the name and on
  the whole project, also after an ended hold. That found maven-review-release-leaves-snapshot-refused.
