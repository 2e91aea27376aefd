# install-other-python-installer-keeps-revoked

- **Found by:** a developer, who tried the real PDM and Pipenv.
- **How it showed:** With a `pdm.lock` or a `Pipfile.lock`, `keel install` exited 0 while a locked and installed package was revoked.
- **Cause:** These installers open no file of a package that is up to date, so the gate saw nothing. And keel judged no environment afterwards, since only the installer knows where that is.
- **Fix:** Once Poetry, PDM or Pipenv has succeeded, keel asks it for its Python, and judges that virtual environment.
- **Cost:** The installer starts once more. Not measured.
- **Test:** tests/install/test_what_stays.py::test_a_revoked_package_that_another_installer_keeps_does_not_pass
- **Attempt to break:** An independent tester found `install-pdm-without-venv-keeps-revoked`.
