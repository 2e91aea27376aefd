# check-unused-list-leaks-private-name

- **Found by:** an independent tester.
- **How it showed:** The check asked the public upstream for a private package that was installed with its index on the command line, although `requirements-dev.txt` named that index.
- **Cause:** An attempt at `check-other-list-fails-clean-environment` left out the index of a list that was not installed. That something asks for a package shows nothing of where it came from.
- **Fix:** The attempt was undone.
- **Cost:** [That bug](../bugs/check-other-list-fails-clean-environment.md) is open in full.
- **Test:** tests/intake/test_check_as_install.py::test_the_index_of_a_list_counts_even_if_none_of_that_is_installed
- **Attempt to break:** An independent tester tried nine projects again, and no private name went upstream.
