# run-left-out-package-refuses-poetry

- **Found by:** an independent tester of the clients.
- **How it showed:** `poetry install` was refused for a revoked package that it would not install: one for another
  platform, in an unused extra, or in an optional group. So was `uv sync --only-group`.
- **Cause:** Of Poetry's choices only `--only` and `--without` were read. uv's `--only-group` was taken to include the
  project's own dependencies.
- **Fix:** For `poetry install` and `poetry sync`, the lockfile's markers, the extras and the optional groups count. The
  agent refuses a stopped file that is asked for after all, and what is left is judged. The part for uv was undone: see
  run-uv-only-group-counts-project.
- **Test:** tests/installers/test_bystanders.py::test_poetry_is_refused_only_for_a_stopped_package_that_it_takes
- **Cost:** A lockfile from before Poetry 2 has no groups or markers, so all of it still counts
  (run-old-poetry-lock-refuses-left-out).
- **Attempt to break it:** An independent tester revoked an sdist whose build leaves a mark, with warm caches. Poetry
  neither built nor installed it through included groups, `extra !=`, the older form of extras, a local archive, joined
  options, or a false marker with `installer.re-resolve`. Only that last one below `env -i` ran the build
  (run-cleared-sync-builds-revoked). The part for uv broke: below `env -i`, `uv sync --only-group` built and installed
  the package, which it was refused before, so that part was undone. A local archive that is revoked by digest still
  refuses a Poetry that leaves it out. The tests fail without the fix.
