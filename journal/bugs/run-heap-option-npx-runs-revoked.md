# run-heap-option-npx-runs-revoked
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** in such a script as that of run-heap-option-hides-npm-prefix, `npm exec` with its own cache ran a revoked program with exit 0. An install without a lockfile ran its install script.
- **Cause:** a paused npm may keep its cache because its lockfile is judged, but no lockfile binds what it resolves anew from that cache.
- **Fix:** what the cache holds is judged first, unless the command is `npm ci` or runs a program that the project has. See [the design](../pausing-at-the-loader.md).
- **Test:** tests/installers/test_js_hooks.py::test_an_npm_without_the_preloaded_script_takes_nothing_stopped_from_its_own_cache
- **Cost:** that cache's index is read for each such command, which is refused for a stopped package there even if it would not take it. The own stores of pnpm 10 and Yarn 1 were not yet read.
- **Attempt to break it:** an independent tester tried other commands and caches, and found run-heap-option-own-cache-runs-revoked and run-heap-option-unused-cache-entry-refuses.
