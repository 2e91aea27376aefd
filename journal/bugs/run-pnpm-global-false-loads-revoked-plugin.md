# run-pnpm-global-false-loads-revoked-plugin
- **Found by:** an independent tester of the fix for plug-ins.
- **How it showed:** pnpm 10's `install --global=false` ran a revoked plug-in and exited 0.
- **Cause:** keel takes `--global` with any value for a global command, which loads no plug-in.
- **Fix:** A command is global only if that switch is on.
- **Test:** tests/installers/test_js_tools.py::test_an_install_that_says_it_is_not_global_loads_no_stopped_plugin, which was an expected failure.
- **Cost:** None known.
