# maven-wrapper-keeps-revoked-maven

- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** `./mvnw` built with a revoked Maven from its cache of downloads.
- **Cause:** Nothing judged the wrapper's distribution.
- **Fix:** The artifact and the digest in the wrapper's properties are judged, for Gradle's wrapper too. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_jvm_paths.py::test_no_path_brings_in_a_revoked_file, path `wrappers_distribution`.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
