# maven-namesake-advisory-refuses-own-snapshot
- **Found by:** an independent tester of the fixes to writes and intake, after a suspicion from reading
- **How it showed:** an advisory named all versions of a public namesake. The company's own releases went on installing, but Maven, `keel fetch` and `keel check` refused its own snapshot.
- **Cause:** a build is also judged by its snapshot's name. That has no files, and only files were spared.
- **Fix:** in a project that is published here, a verdict on such a name counts only people's holds, and advisories that list it. The authority's rulings are unchanged, so files that were once admitted stay held.
  That alone was not enough, since Maven copies a build to the name `-SNAPSHOT`. Such a file is spared if it has the bytes of an allowed build, and other bytes are refused as before.
- **Test:** tests/maven/test_pages.py::test_an_advisory_on_a_namesake_spares_a_snapshot_that_is_published_here. The same steps were seen to fail without the fix, and this test was not run without it.
- **Cost:** a shaded jar that only states such a name, and whose bytes are not stopped, passes `keel check`. It cannot be told from the company's own.
- **Attempt to break it:** an independent tester checked loose jars that state the snapshot's name. The published one passed, and one with
  other bytes was refused, also renamed. Only a shaded jar passed, as it does with the name of an own release. `keel review` still showed
  the advisory for the snapshot, which was mended with maven-advisory-on-snapshot-name-spares-bytes.
