# check-nested-list-leaks-installed-name

- **Found by:** an independent tester
- **How it showed:** The check asked upstream for a private package that was installed from `requirements/py311/dev.txt`.
- **Cause:** An environment's lists were sought only one folder deep.
- **Fix:** Lists count at any depth below `requirements/`. Those deep in other folders still do not.
- **Cost:** A nested list that was never installed counts too, as in `check-other-list-fails-clean-environment`.
- **Test:** tests/intake/test_check_origins.py::test_the_index_of_a_nested_list_counts_for_the_environment
- **Attempt to break:** None yet.
