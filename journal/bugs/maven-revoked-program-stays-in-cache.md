# maven-revoked-program-stays-in-cache

- **Found by:** an independent tester
- **How it showed:** Maven took a revoked artifact of type `exe`, or a jar with a launch script, from keel's cache, and it ran.
- **Cause:** Stopped files stayed in the cache, and the gate knew only POMs and files that start as an archive does.
- **Fix:** A stop takes the file out of the cache. The gate also judges every artifact beside a POM by its place and its digest. See [three defences](../three-defences.md).
- **Cost:** Not measured.
- **Test:** tests/installers/test_eviction.py::test_a_stopped_maven_artifact_that_is_no_archive_is_neither_taken_nor_run
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
