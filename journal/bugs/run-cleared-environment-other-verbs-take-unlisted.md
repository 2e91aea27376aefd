# run-cleared-environment-other-verbs-take-unlisted

- **Found by:** an independent tester
- **How it showed:** Below `env -i`, `uv remove`, `uv version --bump`, `uv build`, `bun FILE`, and `pip install --no-index` with a page of links in its requirements took a package that the catalog lacks.
- **Cause:** Only installs and a few verbs counted as downloading, and `--no-index` was judged by the command line alone.
- **Fix:** uv's verbs that resolve, build or seed need keel's proxy, and so does Bun for a file with no node_modules above it. `--no-index` frees a call only if its lists and its variables for links name no address either. Refusing every verb that is not known would also have refused projects' own scripts. `pip lock`, and links that only a settings file names, are not looked at.
- **Cost:** Without keel's proxy, those calls are refused even if they would have fetched nothing. Time was not measured.
- **Test:** tests/installers/test_lost_variables.py::test_whatever_may_fetch_a_python_package_on_its_way_is_refused
- **Attempt to break:** An independent tester found `run-cleared-environment-no-sync-takes-unlisted`.
