# report-check-passes-zip-in-repositorys-jar

- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** A jar with a revoked package in a zip or tarball gave exit 3 alone, and exit 0 in a Maven
  repository.
- **Cause:** Only jars with jars in them were opened there.
- **Fix:** Any archive in it counts, as it does for a jar elsewhere.
- **Test:** tests/ecosystems/test_layers.py::test_any_archive_inside_a_repositorys_jar_counts
- **Cost:** More jars are unpacked. Not measured.
- **Attempt to break it:** An independent tester tried `.ZIP`, `.tar.xz` and an npm tarball, which gave exit 3, and empty, garbled and harmless archives, which gave 0.
