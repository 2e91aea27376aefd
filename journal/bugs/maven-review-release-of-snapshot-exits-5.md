# maven-review-release-of-snapshot-exits-5

- **Found by:** an independent tester of the fixes to the page
- **How it showed:** `keel review --release` of a snapshot overruled the advisory on one build, and then exited 5,
  calling the snapshot unlisted.
- **Cause:** A snapshot's findings had come to include its builds', so its own name was released too, though nothing
  held it.
- **Fix:** The name is released only for a hold that covers the name
  ([design](../what-the-page-may-claim.md#what-a-second-look-found)).
- **Test:** tests/maven/test_snapshot_incident.py::test_a_review_that_overrules_one_builds_advisory_succeeds
- **Cost:** None known.
- **Attempt to break it:** an independent tester overruled and revoked snapshots and their builds, under advisories on the name and on
  the whole project, also after an ended hold. That found maven-review-release-leaves-snapshot-refused.
