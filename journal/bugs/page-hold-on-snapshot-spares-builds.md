# page-hold-on-snapshot-spares-builds
- **Found by:** an independent tester of the page.
- **How it showed:** a hold that the page placed on `1.5-SNAPSHOT` showed as held on all mirrors, and `keel fetch` of its build still exited 0.
- **Cause:** only the command line turned a snapshot into its builds.
- **Fix:** the page and the commands share that rule, and the page applies it to a catalog as new as the leader's. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/maven/test_snapshot_incident.py::test_the_page_holds_and_releases_a_snapshots_builds`.
- **Cost:** one more request to the leader for a snapshot. The page cannot ask an upstream, so its hold there also covers later builds.
- **Attempt to break it:** An independent tester tried the commands on snapshots with revoked, held and proposed builds
  mixed, and with three kinds of advisory. Two bugs showed: [a build's
  review](maven-review-denies-stop-of-snapshots-build.md) and [an exit
  code](maven-review-release-of-snapshot-exits-5.md).
