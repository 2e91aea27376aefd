# run-heap-option-hides-npm-prefix
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** after `nvm use` and with NODE_OPTIONS replaced, `npm ci --prefix web --cache .npm` installed a revoked package with exit 0.
- **Cause:** npm had erased its arguments by the time that it was paused, so keel judged the working folder.
- **Fix:** the dynamic loader pauses it, while it still has them. With musl, or if the script replaces LD_LIBRARY_PATH too, it is as before. See [the design](../pausing-at-the-loader.md).
- **Test:** tests/installers/test_js_hooks.py::test_an_npm_without_the_preloaded_script_is_judged_by_its_arguments
- **Cost:** each start of Node, Bun, uv and other portable programs waits for the agent, 7 to 27 ms on a busy machine.
- **Attempt to break it:** an independent tester ran about 30 npm, npx and pnpm commands by their path, with their own caches, proxies and prefixes, before and after a revocation. That found run-heap-option-npx-runs-revoked. Starting many programs at once, linking, and scripts that set LD_LIBRARY_PATH found run-parallel-uv-stalls-agent, run-own-library-path-is-dropped and run-library-path-hides-script-default.
