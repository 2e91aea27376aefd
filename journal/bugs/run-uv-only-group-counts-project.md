# run-uv-only-group-counts-project

- **Found by:** the author of run-left-out-package-refuses-poetry, and reproduced by an independent tester.
- **How it showed:** `uv run --only-group` and `uv sync --only-group` are refused for a revoked dependency of the
  project, which they would not install.
- **Cause:** `--only-group` is read as `--no-default-groups --group`, which includes the project's own dependencies.
- **Fix:** None: it is open. Letting the sync start, and judging what it leaves, was tried and undone: below `env -i` it
  then built and installed a revoked package (run-cleared-sync-builds-revoked). The selection from the lockfile has to
  leave out the project instead.
- **Test:** `make known-bugs BUG=run-uv-only-group-counts-project`. The case below `env -i` is kept by
  tests/installers/test_bystanders.py::test_uv_does_not_build_a_stopped_package_of_its_only_group_below_env_i.
- **Attempt to break it:** The undoing held. An independent tester ran `uv sync --only-group` below `env -i`: it was refused
  before any build, and removed nothing. Since run-cleared-sync-builds-revoked was fixed, that test also passes with the
  undoing reverted, so the first repair may be safe to try again.
