# maven-odd-names-are-called-absent

- **Found by:** a trial of other registries' public bug reports and specifications.
- **How it showed:** Gradle was told that `c++filter`, `1.0 beta`, `.lock` and `.3ds` did not exist.
- **Cause:** Keel's patterns were narrower than Maven's layout.
- **Fix:** They take those. `.lock`, `.part` and `.tmp` are Maven's own only after another extension. See [the design](../valid-builds.md).
- **Test:** tests/maven/test_pages.py::test_upstreams_files_are_served_under_unusual_names
- **Cost:** Nodes of 0.3.0 still refuse such names.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
