# maven-revoked-snapshot-stops-later-builds

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** After an upstream's snapshot was revoked, its fixed build never installed.
- **Cause:** The snapshot's name was revoked, for good.
- **Fix:** A build numbered 0 stands for all builds until then. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/maven/test_pages.py::test_a_stopped_snapshot_spares_upstreams_later_builds
- **Cost:** The command waits up to 10 s for upstream, and stops the name as before if that does not answer. Agents of 0.3.0 [rely on intake](maven-upgrade-old-machine-installs-revoked-snapshot.md) for the builds that the catalog lacks.
- **Attempt to break it:** An independent tester tried an earlier build that the catalog had not seen, and found [a leak](maven-revoked-snapshots-earlier-build-installs.md).
