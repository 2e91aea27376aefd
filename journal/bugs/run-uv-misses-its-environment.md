# run-uv-misses-its-environment
- **Found by:** an independent tester of the clients.
- **How it showed:** `uv pip install` exited 0 with a revoked dependency, in an environment that was only first on the PATH, named in `[tool.uv.pip]`,
  or behind a version manager.
- **Cause:** keel imitated a part of uv's search.
- **Fix:** it asks uv, by a dry run with the same options, and the imitation is deleted. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_python_leftovers.py::test_uv_is_asked_for_its_environment
- **Cost:** one more start of uv for each `uv pip install`, which starts the environment's Python before that is judged.
- **Attempt to break it:** an independent tester tried nine settings of `[tool.uv.pip]` on the dry run. It found
  run-uv-extras-setting-hides-environment and run-uv-target-setting-is-refused, both fixed.
