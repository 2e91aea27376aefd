# install-ignore-scripts-runs-checkouts-module

- **Found by:** an independent tester of `keel install`
- **How it showed:** A checkout's `venv.py` or `pip.py` ran under `--ignore-scripts`.
- **Cause:** `python -m` was started in the project's folder.
- **Fix:** venv and keel start without that folder on their path, and pip by its script.
- **Test:** `tests/install/test_unusual_projects.py::test_no_module_of_the_project_stands_in_for_pythons`. Seen to fail on afeeb60.
- **Cost:** None known.
- **Attempt to break it:** An independent tester checked that pip, started by its script, is still refused over a revoked installed package. It is.
