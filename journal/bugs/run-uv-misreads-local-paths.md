# run-uv-misreads-local-paths
- **Found by:** an independent tester of the clients.
- **How it showed:** uv installed a revoked wheel from `./x.whl#sha256=...`, from `--find-links third party`, and by a link with a query.
- **Cause:** keel read those paths in pip's way, found no file, and passed on.
- **Fix:** each reading that an installer may have is tried: without a fragment or query, unquoted, with `~`, and as the whole rest of the line. What
  is still missed is found in the environment afterwards, and taken out. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_python_leftovers.py::test_a_local_wheel_is_refused_before_uv_starts
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
