# install-pdm-without-venv-keeps-revoked

- **Found by:** an independent tester.
- **How it showed:** `keel install` exited 0 over a revoked package that PDM kept in `__pypackages__`.
- **Cause:** Only a virtual environment was judged after PDM.
- **Fix:** Any Python that the installer names is judged, and without a virtual environment so is `__pypackages__`.
- **Cost:** Not measured.
- **Test:** tests/install/test_what_stays.py::test_a_revoked_package_that_pdm_keeps_outside_of_an_environment_does_not_pass
- **Attempt to break:** An independent tester ran the real PDM 2.30 with `__pypackages__` and with environments in and outside the project, and Pipenv: a revoked package gave exit 3, locked or left over. PDM's `install.cache` showed `run-stop-empties-pdm-environments`.
