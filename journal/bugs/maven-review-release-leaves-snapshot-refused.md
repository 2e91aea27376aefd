# maven-review-release-leaves-snapshot-refused

- **Found by:** an independent tester of the fixes to Maven
- **How it showed:** `keel review --release` of a build said "Released", and a review then called it allowed, but it was still refused.
  So was a build after `--release` of its snapshot, if a person had once held that.
- **Cause:** The advisory still held the snapshot's name. Nothing said so, and after a hold the command left the name out.
- **Fix:** Overruling a snapshot always includes its name. Overruling a build lists the snapshot as still stopped, and the build's
  review shows that hold ([design](../advisories-on-snapshots.md)).
- **Test:** tests/maven/test_snapshot_incident.py::test_a_review_frees_a_build_only_with_its_snapshot. The same steps were seen to fail
  without the fix; the test was not run without it.
- **Cost:** None known.
- **Attempt to break it:** An independent tester released a build and then its snapshot on a cluster upgraded from 0.3.0. The first named the snapshot as still stopped, and the second freed the build.
