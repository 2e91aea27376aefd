# run-left-out-package-refuses-poetry

- **Found by:** an independent tester of the clients.
- **How it showed:** `poetry install` was refused for a revoked package that it would not install: one for another
  platform, in an unused extra, or in an optional group. So was `uv sync --only-group`.
- **Cause:** Of Poetry's choices only `--only` and `--without` were read. uv's `--only-group` was taken to include the
  project's own dependencies.
- **Fix:** For `poetry install` and `poetry sync`, the lockfile's markers, the extras and the optional groups count. `uv
  sync --only-group` starts. With either, the agent refuses a stopped file that is asked for after all, and what is left
  is judged.
- **Test:** tests/installers/test_bystanders.py::test_poetry_is_refused_only_for_a_stopped_package_that_it_takes and
  test_uv_syncs_one_group_without_the_projects_stopped_dependency
- **Cost:** A `uv sync --only-group` that needs the package is refused later than before. A lockfile from before Poetry
  2 has no groups or markers, so all of it still counts.
