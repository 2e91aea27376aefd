# stop-feed-misses-public-namesake

- **Found by:** an independent tester
- **How it showed:** A check of an installed namesake admitted the stranger's version, so that the team's first publish of the name was refused.
- **Cause:** See [check-admits-what-it-compares](check-admits-what-it-compares.md).
- **Fix:** The same.
- **Test:** tests/intake/test_conditions.py::test_a_check_admits_only_what_is_installed
