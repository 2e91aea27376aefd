# run-programs-proxy-option-is-refused
- **Found by:** an independent tester of the last fixes to `keel run`.
- **How it showed:** `npx TOOL --proxy URL` and `pnpm TOOL --proxy URL` were refused as unsafe when started by their path.
- **Cause:** options for proxies were looked for in all arguments, also in those of the program.
- **Fix:** only the arguments before the program's name count, unless that word may be an option's value. See [the design](../pausing-at-the-loader.md#what-a-second-tester-found).
- **Test:** tests/installers/test_js_hooks.py::test_a_programs_own_proxy_option_is_not_taken_for_the_installers
- **Cost:** `npx --prefer-offline TOOL --proxy URL` is still refused, since keel knows only a few of npm's switches.
- **Attempt to break it:** an independent tester ran an npx by its path with a tool's `--proxy`, which worked, and an npm with its own, which was refused.
