# install-pdm-passes-outdated-lockfile

- **Found by:** an independent tester.
- **How it showed:** With a `pdm.lock` that no longer matched `pyproject.toml`, `keel install` exited 0 with the old versions.
- **Cause:** It ran `pdm sync`, which only warns. `pipenv sync` does not compare either.
- **Fix:** It runs `pdm install --check --frozen-lockfile`, and `pipenv install --deploy`. Pipenv's option is from its manual, and was not run.
- **Test:** tests/install/test_other_lockfiles.py::test_an_outdated_lockfile_of_pdms_is_refused
- **Cost:** None.
- **Status:** Only narrowed. [Still open](../open/install-pdm-passes-outdated-lockfile.md): for a revoked package PDM exits 1, or 0 if that is already installed.
