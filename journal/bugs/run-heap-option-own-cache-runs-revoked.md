# run-heap-option-own-cache-runs-revoked
- **Found by:** an independent tester of the last fixes to `keel run`.
- **How it showed:** started in the same way, `npm create`, `npx --cache=~/x`, `pnpm dlx` and `yarn add --prefer-offline` ran revoked code from a cache of their own.
- **Cause:** `npm create NAME` was taken to run the project's NAME, `~` was not expanded, and the caches of pnpm 10 and Yarn 1 were not read.
- **Fix:** each of these caches is judged before a command that may resolve by it. See [the design](../pausing-at-the-loader.md#what-a-second-tester-found).
- **Test:** tests/installers/test_js_hooks.py::test_one_without_the_preloaded_script_resolves_nothing_stopped_by_its_own_cache
- **Cost:** such a command is refused for a stopped package there even if it would not take it. A plain install by pnpm 10 or Yarn 1 whose lockfile is out of date is still judged only by that lockfile and by what it leaves.
- **Attempt to break it:** An independent tester only read the change.
