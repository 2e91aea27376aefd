# install-sends-private-names-upstream

- **Found by:** an independent tester.
- **How it showed:** The install and the check asked the public upstream for an installed private package whose index was named in `requirements-dev.txt`.
- **Cause:** For an environment, no list was read but `requirements.txt`. The install had begun to ask with the fix of `install-verifies-beside-importable-revoked`.
- **Fix:** The project's other lists of requirements and constraints count too for the check. The install no longer asks.
- **Cost:** Not measured.
- **Test:** tests/install/test_what_stays.py::test_the_name_of_a_private_package_that_stays_does_not_go_upstream
- **Attempt to break:** An independent tester named the index in five differently placed lists. Four kept the name private, and one two folders deep did not (`check-nested-list-leaks-installed-name`).
