# maven-downloaded-pom-names-revoked-file

- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** Maven compiled against a revoked jar that a library's POM named by a `system` path.
- **Cause:** Only the project's own POMs were read.
- **Fix:** The agent refuses a POM that names a stopped file, and sets a cached one aside. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `dependencys_jar`.
- **Cost:** An agent reads each cached POM once. Not measured.
- **Attempt to break it:** An independent tester tried a `file:` repository that only a library names. Maven compiles against the
  revoked jar before it exits 3. That is [fixed too](maven-librarys-file-repository-is-judged-late.md).
