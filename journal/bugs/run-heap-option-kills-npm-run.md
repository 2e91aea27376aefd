# run-heap-option-kills-npm-run
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** in such a script, `npm run` and `npm uninstall` were killed for a revoked package that was only in the lockfile. So were `npm run` and `pnpm run` for a NO_PROXY that covered the registry.
- **Cause:** without its arguments every npm counted as an install, and every paused installer as one that downloads.
- **Fix:** npm is judged by its arguments, and by its whole lockfile only if it has a cache of its own. A command that only runs scripts is not refused for its settings. See [the design](../pausing-at-the-loader.md).
- **Test:** tests/installers/test_js_hooks.py::test_one_without_the_preloaded_script_runs_and_removes_past_a_stopped_lockfile
- **Cost:** that of run-heap-option-hides-npm-prefix.
- **Attempt to break it:** an independent tester ran about 30 npm, npx and pnpm commands by their path, with their own caches, proxies and prefixes, before and after a revocation. That found run-heap-option-noproxy-runs-revoked. The installs that `pnpm run` starts were vetted.
