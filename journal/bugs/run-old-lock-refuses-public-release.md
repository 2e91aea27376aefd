# run-old-lock-refuses-public-release

- **Found by:** an independent tester
- **How it showed:** After a package's own source was taken out of `pyproject.toml`, `uv sync` got a 404 for the public release.
- **Cause:** Each hash that the lockfile had at the start is a condition of admission, also where the installer locks again.
- **Fix:** None yet. It is [open](../open/run-old-lock-refuses-public-release.md).
- **Test:** tests/known_bugs/test_remainders_upstreams.py::test_a_project_can_go_back_from_a_patched_wheel_to_the_public_one, which is expected to fail
