# run-bunx-runs-revoked-tool-behind-script
- **Found by:** the author of [the fix for global tools](run-npx-runs-revoked-global-tool.md). An independent tester reproduced it.
- **How it showed:** `bunx NAME` ran a revoked tool that `pnpm add --global` had installed.
- **Cause:** bunx prefers a command on the PATH. keel finds its package by following links, and pnpm's commands are shell scripts.
- **Attempt:** none, since it came too late for a fix to be tested by someone else.
- **Status:** open. Uninstall the global tool.
- **Test:** tests/known_bugs/test_run_js.py::test_bunx_does_not_run_a_stopped_tool_that_pnpm_has_put_on_the_path
