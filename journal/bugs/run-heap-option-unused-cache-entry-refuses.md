# run-heap-option-unused-cache-entry-refuses
- **Found by:** an independent tester of the last fixes to `keel run`.
- **How it showed:** such an `npm install` with a cache of its own was refused for a revoked package in that cache which the project did not use.
- **Cause:** the fix of run-heap-option-npx-runs-revoked judged the whole cache for every install but `npm ci`.
- **Fix:** the cache is left out where the lockfile is surely current, by the check of `keel install`. See [the design](../pausing-at-the-loader.md#what-a-second-tester-found).
- **Test:** tests/installers/test_js_hooks.py::test_an_npm_whose_lockfile_is_current_may_have_a_stopped_package_in_its_own_cache. The tester's script was seen to fail without the fix, and this test was not.
- **Cost:** the lockfile is read once more. Without a current one, or with an unusual option, the refusal stays.
- **Attempt to break it:** An independent tester only read the change.
