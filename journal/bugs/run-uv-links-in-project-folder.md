# run-uv-links-in-project-folder
- **Found by:** an independent tester of the clients.
- **How it showed:** `uv pip install --no-index -f . X` installed a revoked wheel if the folder had a pyproject.toml or a setup.py.
- **Cause:** any such folder was taken for a source tree, whose archives nothing installs.
- **Fix:** a folder that is named as an index or for links is read as one. The environment is judged afterwards. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_python_leftovers.py::test_a_local_wheel_is_refused_before_uv_starts
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
