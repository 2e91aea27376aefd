# intake-new-npm-upstream-blocks-new-packages

- **Found by:** an independent tester
- **How it showed:** After a named npm upstream was added, no new package was admitted until one of that upstream's own had been fetched.
- **Cause:** Its 404 is believed only once [it has shown some package](intake-ping-only-upstream-passes-names-on.md), and intake knew only Verdaccio's list and `/-/all` to find one.
- **Fix:** It also asks npm's search, and then fetches the page of a result. `keel deploy --apply` warns when such an upstream is added without `upstream-names`.
- **What is left:** A registry that is empty or has no search still needs `upstream-names`, since it looks like one that hides its packages. The search was tried only against a stand-in, and not against Nexus or Artifactory.
- **Test:** tests/intake/test_vendors.py::test_a_new_registry_with_only_a_search_passes_names_on_once_a_result_answers
