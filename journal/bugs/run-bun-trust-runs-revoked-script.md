# run-bun-trust-runs-revoked-script
- **Found by:** an independent tester of `keel run`.
- **How it showed:** `bun pm trust` ran the install script of a revoked package, and exited 0.
- **Cause:** `pm` was taken for the name of a script. Other commands of Bun also run a script that the project has newly trusted.
- **Fix:** `pm trust` is judged by the tree, and the others by its newly trusted packages. See [the design](../scripts-of-installed-packages.md).
- **Test:** tests/installers/test_js_builds.py::test_bun_trusts_only_what_is_allowed and ::test_a_script_that_is_allowed_after_the_stop_does_not_run_in_a_repair
- **Cost:** while a stopped package is newly trusted, Bun needs `node_modules` deleted for a repair that does not name it.
- **Attempt to break it:** Ran `pm trust` by an alias and with `--all` in a workspace: it worked while valid, and was refused afterwards. `remove`, `add` and `update` ran the script of a copy that an alias or another member kept: [run-repair-runs-revoked-script-of-other-copy](run-repair-runs-revoked-script-of-other-copy.md). Its tests fail without the fix.
