# run-own-wheel-by-find-links-is-refused

- **Found by:** an independent tester
- **How it showed:** `uv build`, then `uv pip install --no-index -f dist NAME`, exited 5 and took the package out. So did pip.
- **Cause:** The package records no digest, and a `RECORD` without hashes does not tie it to the wheel that was built.
- **Fix:** None yet. It is [open](../open/run-own-wheel-by-find-links-is-refused.md).
- **Test:** tests/known_bugs/test_remainders_run.py::test_a_wheel_that_was_just_built_installs_by_its_name, which is expected to fail
