# check-variable-index-leaks-private-pins

- **Found by:** an independent tester.
- **How it showed:** `keel check` asked the public upstream for the private pins of a list with `--index-url ${INDEX}`, and of one whose index was in the `pip.conf` of an environment called `env` in a folder above.
- **Cause:** An index counted only if it was written as an address, and an environment above only as `.venv` or `venv`.
- **Fix:** Variables are expanded, and one that is not set counts as a private index. An environment is known by its `pyvenv.cfg`.
- **Cost:** The folders above a list are listed once. Not measured.
- **Test:** tests/intake/test_check_as_install.py::test_an_index_in_a_variable_counts_as_its_value_or_as_private
- **Attempt to break:** An independent tester found `check-takes-git-source-for-private-index`.
