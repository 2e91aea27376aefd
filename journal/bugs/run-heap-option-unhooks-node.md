# run-heap-option-unhooks-node
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** after `nvm use`, or in a Yarn script, `NODE_OPTIONS=--max-old-space-size=4096 npm ci --cache .npm` installed a revoked package
  with exit 0.
- **Cause:** past the shim, only the script in `NODE_OPTIONS` vetted npm, pnpm 10 and Yarn 1.
- **Fix:** `npm_config_cafile` names a leased file, at which they wait. One without the preloaded script is judged by its whole lockfile, since it may
  have any cache, and by its tree afterwards. See [the design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_js_hooks.py::test_one_without_the_preloaded_script_is_judged_by_its_lockfile
- **Cost:** each start of these three waits for the agent once. npm has overwritten its arguments by then, so an unhooked `npm run` or `npm uninstall`
  is also refused while the lockfile has a stopped package, or without fresh metadata.
- **Attempt to break it:** an independent tester ran npm, pnpm, Yarn and Bun past the shim with `NODE_OPTIONS` replaced, under `keel run` and in a
  shell from `keel setup`. `npm ci --prefix web --cache .npm` still installs a revoked package with exit 0 (run-heap-option-hides-npm-prefix, open).
  The cost above is run-heap-option-kills-npm-run, also open. The leased file hid an inline `ca` (run-inline-ca-dropped, fixed).
