# run-rebuild-runs-revoked-script
- **Found by:** an independent tester of `keel run`.
- **How it showed:** `npm rebuild NAME` and `pnpm rebuild NAME` ran the install script of a revoked package, and only then exited 3.
- **Cause:** any command that named a locked package counted as a repair, and nothing was checked before it.
- **Fix:** a rebuild is judged by the tree first. So is a repair in which pnpm would run a script that it had held back. See [the design](../scripts-of-installed-packages.md).
- **Test:** tests/installers/test_js_builds.py::test_a_rebuild_is_refused_before_any_script, ::test_a_global_rebuild_is_refused and ::test_a_script_that_is_allowed_after_the_stop_does_not_run_in_a_repair
- **Cost:** a rebuild reads the tree once more (not measured). While a stopped package is allowed and unbuilt, pnpm needs `node_modules` deleted for a repair that does not name it.
- **Attempt to break it:** Ran rebuilds of npm 11 and 12, pnpm 10 and 12 and Yarn 4 in a workspace with an alias, from the root and from a member. Valid ones worked, and none ran a revoked script. Repairs by pnpm 12 did: [run-repair-runs-revoked-script-of-other-copy](run-repair-runs-revoked-script-of-other-copy.md). Its tests fail without the fix.
