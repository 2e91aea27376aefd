# page-allows-refused-bundler
- **Found by:** an independent tester of the page.
- **How it showed:** a tarball that bundles a revoked version was a green "allowed", on the page and in `keel review`, while clients
  refused it.
- **Cause:** the summary read only the catalog, and what a file bundles is in its manifest.
- **Fix:** replicas read the manifest, and call the version "refused" with the bundled package and its reason (`node/bundled.py`).
- **Test:** `tests/incident/test_page_claims.py::test_a_tarball_is_refused_with_what_it_bundles_and_only_then`.
- **Cost:** one small read for each bundling file that is asked about. The list of a project's files still gives each file's own state.
- **Attempt to break it:** An independent tester compared the page with `keel fetch` for ten bundlers, stopped by file, digest, version and project. The headings agreed. The table of files still said "allowed"; it now says "refused", which the same test checks.
