# run-heap-option-pnpm-no-proxy-runs-revoked
- **Found by:** an independent tester of the last fixes to `keel run`.
- **How it showed:** a pnpm 10 that was started by its path with `NODE_OPTIONS` replaced, and had the registry in `no-proxy`, downloaded a revoked package and ran it with exit 0.
- **Cause:** only npm's `noproxy` was looked for. pnpm's own setting outranks it, and so does anything in pnpm-workspace.yaml.
- **Fix:** a command that downloads is refused if that setting covers a registry, in a variable, an option or a file. See [the design](../pausing-at-the-loader.md#what-a-second-tester-found).
- **Test:** tests/installers/test_js_hooks.py::test_a_pnpm_without_the_preloaded_script_is_judged_by_its_files_exemptions, and ::test_one_without_the_preloaded_script_may_not_go_around_the_agent
- **Cost:** such a pnpm is refused for valid packages too. A proxy that pnpm-workspace.yaml names is not looked for.
- **Attempt to break it:** An independent tester only read the change.
