# page-counts-clean-bundlers
- **Found by:** an independent tester of the page.
- **How it showed:** a machine that had fetched a tarball which bundles a sound version counted as having "a stopped file".
- **Cause:** every fetched file that was not among the project's own counted as stopped.
- **Fix:** the replica says which of the bundling versions are refused, and only those count.
- **Test:** `tests/incident/test_page_claims.py::test_a_tarball_is_refused_with_what_it_bundles_and_only_then`.
- **Cost:** none known.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
