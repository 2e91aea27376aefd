# run-old-poetry-lock-refuses-left-out

- **Found by:** the author of run-left-out-package-refuses-poetry, and reproduced by an independent tester.
- **How it showed:** `poetry install` was refused for a revoked package of an optional group that it would not install.
- **Cause:** A lockfile from before Poetry 2 has no groups or markers, so all of it counts.
- **Fix:** None: it is open. It would take a walk of the dependencies from `pyproject.toml`, which was not tried.
- **Test:** `make known-bugs BUG=run-old-poetry-lock-refuses-left-out`. It rewrites a new lockfile in the older form.
