# install-build-imports-from-pythonpath

- **Found by:** an independent tester.
- **How it showed:** A copy of the backend on `PYTHONPATH` built the sdist in place of the verified one, and the wheel then went to other projects.
- **Cause:** Builds got the user's `PYTHONPATH`, which pip keeps out, and their wheels were kept all the same.
- **Fix:** With requirements a build has no `PYTHONPATH`. Under uv it has it, as uv's own builds do, and then no wheel is kept or taken from the store. Wheels are kept apart for pip and uv.
- **Test:** tests/install/test_build_hooks.py::test_a_backend_on_pythonpath_builds_nothing_for_pip_or_for_other_projects
- **Cost:** The wheels that 0.6.0 has kept are built again once.
