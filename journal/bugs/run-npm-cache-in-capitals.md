# run-npm-cache-in-capitals
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** with `NPM_CONFIG_CACHE` set, npm below a shell filled the user's cache and installed a revoked package from it.
- **Cause:** JavaScript's installers read their variables in any case, and keel replaced only the small spelling.
- **Fix:** the baseline removes every other spelling of each such variable that it sets, and keeps its value as the user's own. See [the
  design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_js_hooks.py::test_npm_uses_no_cache_that_a_variable_in_capitals_names
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
