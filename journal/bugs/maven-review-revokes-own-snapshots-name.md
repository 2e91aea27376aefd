# maven-review-revokes-own-snapshots-name

- **Found by:** an independent tester of the change that has `keel review --revoke` [refuse the team's held snapshot](../advisories-on-snapshots.md)
- **How it showed:** The team had revoked every build of its own snapshot, and an advisory listed that snapshot. `keel review --revoke` of it exited 0 and revoked the name for good, which refuses all later builds. Before that change it revoked nothing. An upstream's snapshot was treated alike before and after it, under five kinds of advisory.
- **Cause:** The leader knew the team's snapshot only by a build that was not revoked.
- **Fix:** Any build in a project that is published here counts.
- **Test:** `tests/maven/test_snapshot_incident.py::test_a_review_spares_a_snapshot_whose_builds_are_all_revoked`, which failed without the fix.
- **Cost:** As with any held snapshot of the team's, a review that includes it revokes nothing else either, until that advisory is overruled or the other targets are named alone.
- **Attempt to break it:** An independent tester revoked the team's only build by its name, with `--all-versions` and after an ended hold, and one of two builds. Each time `keel review --revoke` of the snapshot and of the project was refused, and the next build was served.
  A review of an upstream's snapshot whose only build was revoked still succeeded. The test fails without the fix, and passed three times on busy cores.
