# run-uv-misses-workspace-sources
- **Found by:** an independent tester of the clients.
- **How it showed:** uv installed a revoked wheel that `tool.uv.sources` named, in the members `../lib` and `.tools/lib`, or for a member that
  inherited it.
- **Cause:** patterns that start with a dot were dropped, and a member's root was not read.
- **Fix:** both are read. The environment is judged afterwards. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_python_leftovers.py::test_a_local_wheel_is_refused_before_uv_starts
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
