# maven-revoked-snapshots-earlier-build-installs

- **Found by:** an independent tester of the fixes to builds.
- **How it showed:** After `keel revoke` of an upstream's snapshot, an earlier build that the catalog had never seen compiled from a `file:` repository, and passed `keel check` and `keel fetch`.
- **Cause:** Only the agent's registry asked whether a stop of the snapshot covers a build.
- **Fix:** Files on disk, lockfiles and `keel fetch` ask too. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/maven/test_pages.py::test_a_stopped_snapshots_unseen_build_is_refused_on_disk. A script showed the bug; the test itself was not run without the fix.
- **Cost:** Two more lookups where a timestamped build is judged; not measured.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
