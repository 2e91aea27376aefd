# run-heap-option-noproxy-runs-revoked
- **Found by:** an independent tester of the fixes to `keel run`.
- **How it showed:** after `nvm use` and with NODE_OPTIONS replaced, an npm with its own `noproxy` downloaded a revoked package and ran its code.
- **Cause:** of the settings that lead past the agent, only NO_PROXY was looked at. A stopped lockfile had hidden that, until npm was judged by its arguments.
- **Fix:** npm's variables and options for proxies count too, also for pnpm 10 and Yarn 1. Publishing and running scripts are let through. See [the design](../pausing-at-the-loader.md).
- **Test:** tests/installers/test_js_hooks.py::test_one_without_the_preloaded_script_may_not_go_around_the_agent
- **Cost:** such an install is refused though nothing in it is stopped. Yarn's own settings for proxies were not tried.
- **Attempt to break it:** an independent tester tried other spellings, files and installers, and found run-heap-option-pnpm-no-proxy-runs-revoked and run-programs-proxy-option-is-refused.
