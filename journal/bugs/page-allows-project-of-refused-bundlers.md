# page-allows-project-of-refused-bundlers
- **Found by:** an independent tester of the page.
- **How it showed:** a project whose only version bundles a revoked package was a green "allowed".
- **Cause:** what files bundle was looked at only for a version or a digest.
- **Fix:** such a project is "partly stopped", with the version and what it bundles, in `keel review` too. See [the design](../what-the-page-may-claim.md).
- **Test:** `tests/incident/test_page_claims.py::test_a_project_is_partly_stopped_if_a_version_is_refused`.
- **Cost:** a search reads the manifests of the files that bundle something, for each project that it lists. Not measured.
- **Attempt to break it:** An independent tester only read the change and its tests, and found nothing.
