# maven-advisory-on-snapshot-name-spares-bytes

- **Found by:** an independent tester of the fixes to the page
- **How it showed:** An advisory that named `1-SNAPSHOT` refused its builds, but `keel review` called a build allowed. A renamed copy of
  its jar passed `keel check`, even after `keel review --revoke`.
- **Cause:** Only clients applied the name's hold to its builds. The leader and the review saw a name without files.
- **Fix:** Both judge a build as if the advisories that hold its snapshot listed it ([design](../advisories-on-snapshots.md)).
- **Test:** tests/maven/test_snapshot_incident.py::test_an_advisory_on_a_snapshots_name_stops_the_bytes_of_its_builds and
  tests/authority/test_advised_snapshots.py. The same steps were seen to fail without the fix; these tests were not run without it.
- **Cost:** Such an advisory, and overruling it, read all the project's files; not measured. One that 0.3.0 saved holds the bytes only
  once its record changes, though a review shows and revokes the builds at once.
- **Attempt to break it:** An independent tester ran the steps against a cluster of 0.3.0, and after upgrading one that had the advisory. The upgraded one showed, released and revoked the build as it should, and its copy passed until the revocation, as the cost says. A leader of 0.3.0 still calls the build allowed. Nodes of both releases were not run together.
