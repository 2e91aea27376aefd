# run-cleared-sync-builds-revoked

- **Found by:** an independent tester of the fixes for Python's installers.
- **How it showed:** Below `env -i`, `uv sync --only-dev` downloaded a revoked sdist from the project's own index, ran
  its build and installed it. `keel run` then took it out and exited 3. In a `keel setup` shell it stayed, with exit
  code 0. Poetry also ran such a build, with `installer.re-resolve` and a lockfile whose marker was edited to name
  another platform.
- **Cause:** A sync whose selection keel cannot work out may start, since the agent refuses what it downloads. Below
  `env -i` it does not ask the agent. By the code, the same holds for `--dev`, `--package`, `--all-packages`,
  `--python-platform`, `--no-install-package` and a `pyproject.toml` that is newer than the lockfile.
- **Fix:** With its variables cleared, such a sync is refused first. The test covers uv only.
- **Test:** `tests/installers/test_bystanders.py::test_a_narrowed_uv_sync_below_env_i_does_not_build_a_stopped_package`, which failed before.
- **Cost:** Below `env -i`, those commands are refused for a stopped package that they would leave out.
- **Attempt to break it:** Held. An independent tester ran 17 uv syncs and three Poetry installs below `env -i`, before
  and after the fix. Six syncs had built a revoked sdist: with `--dev`, `--only-dev`, `--package`, `--all-packages`,
  `--python-platform` and after an edit. None does now, nor does Poetry start on a package whose marker was edited. A file
  of the user's in the environment stayed after each sync. A plain sync and `--no-dev` still leave a stopped package out.
  Seven valid commands are now refused, which is [an open bug](run-cleared-sync-refuses-left-out.md). The fix stays, since
  running a revoked build is worse. A `keel setup` shell was not tried.
