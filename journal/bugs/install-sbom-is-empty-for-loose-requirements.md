# install-sbom-is-empty-for-loose-requirements

- **Found by:** an independent tester.
- **How it showed:** `keel install --python VENV --sbom` with loose requirements wrote an empty bill.
- **Cause:** The bill guessed the environment from pip's command line.
- **Fix:** It reads the environment that the install has named.
- **Test:** tests/install/test_sbom.py::test_it_has_what_pip_has_chosen_in_an_environment_elsewhere
- **Cost:** None.
