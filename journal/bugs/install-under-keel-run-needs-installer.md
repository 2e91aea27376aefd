# install-under-keel-run-needs-installer

- **Found by:** a trial as a new user would make it, on real projects
- **How it showed:** Below `keel run`, each Python install went to uv or pip.
- **Cause:** keel's own variables counted as settings that change the result.
- **Fix:** They are known not to ([design](../sequences-of-installs.md#imitation)).
- **Test:** `tests/install/test_unusual_projects.py::test_below_keel_run_it_lays_an_environment_itself`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing. Another saw it come back when `keel run` began to set `PIP_REQUIREMENT`, which `keel install` now passes over.
