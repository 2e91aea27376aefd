# run-poetry-run-moves-other-environment

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** Below `poetry run`, another project's `virtualenvs.path` was ignored.
- **Cause:** The inner Poetry took keel's variable for the user's own.
- **Fix:** keel notes the value that it has given.
- **Test:**
  tests/installers/test_as_without_keel.py::test_a_poetry_below_poetry_run_keeps_its_own_folder_of_environments
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change.
