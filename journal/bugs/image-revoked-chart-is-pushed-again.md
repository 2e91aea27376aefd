# image-revoked-chart-is-pushed-again

- **Found by:** an independent tester
- **How it showed:** A revoked chart's file was still pulled from a second repository, and `helm push` brought it back under the revoked tag.
- **Cause:** Helm writes a date into the manifest, and a revocation reached only the manifest's digest.
- **Fix:** The only file of an artifact is revoked with it. See [copies of images](../copies-of-images.md).
- **Cost:** That file can never be published again, as for any package.
- **Test:** tests/images/test_copies.py::test_an_artifacts_file_is_revoked_and_a_fix_may_have_its_settings
- **Attempt to break:** An independent tester revoked a repository with an attached LICENSE, which revoked another team's releases with that licence (image-revoked-licence-takes-other-releases).
