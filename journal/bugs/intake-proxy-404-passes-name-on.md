# intake-proxy-404-passes-name-on

- **Found by:** an independent tester
- **How it showed:** A new npm upstream with a wrong login passed the team's name to a stranger for good.
- **Cause:** An answered ping with no list of names counted as an empty registry.
- **Fix:** An upstream with a login passes a name on only after a witness, or a list with names. The first fix asked that of every upstream with no list. An empty open npm registry, which can show no witness, then stopped all new packages for good.
- **Cost:** After a registry with a login and no list of names is added, new packages are unavailable until one of its own has been asked for.
- **Test:** `tests/intake/test_vendors.py::test_a_new_registry_with_a_wrong_login_passes_no_name_on`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
