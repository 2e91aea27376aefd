# image-upstream-below-a-path-gets-wrong-token

- **Found by:** an independent tester
- **How it showed:** Every pull from `https://HOST/v2/PROJECT` failed if the registry used tokens.
- **Cause:** The token's scope lacked PROJECT.
- **Fix:** The scope has the repository's whole name.
- **Test:** tests/images/test_pull_through.py::test_an_upstream_below_a_path_gets_tokens_for_the_whole_name
