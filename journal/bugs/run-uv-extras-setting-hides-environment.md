# run-uv-extras-setting-hides-environment
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** with `all-extras` or `extra` under `[tool.uv.pip]`, `uv pip install` exited 0 with a revoked dependency in the environment. 0.3.0
  did not have this.
- **Cause:** uv refuses those settings for a plain list, so the dry run failed before it named its environment. That was taken for having none.
- **Fix:** the dry run reads an empty pyproject.toml. Any other failure before uv names an environment is still taken for having none; no setting that
  was tried gives one. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_python_leftovers.py::test_uv_names_its_environment_whatever_its_settings_ask_for
- **Cost:** a temporary file for each `uv pip install`.
- **Attempt to break it:** An independent tester tried `no-build`, `only-binary`, `group`, `prefix`, `strict`, and a `target` with a space beside
  `all-extras`. Each installed while allowed, and was refused once revoked.
