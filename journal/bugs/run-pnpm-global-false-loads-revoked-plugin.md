# run-pnpm-global-false-loads-revoked-plugin
- **Found by:** an independent tester of the fix for plug-ins.
- **How it showed:** pnpm 10's `install --global=false` ran a revoked plug-in and exited 0.
- **Cause:** keel takes `--global` with any value for a global command, which loads no plug-in.
- **Attempt:** none, since it came too late for a fix to be tested by someone else.
- **Status:** open. Leave the option out.
- **Test:** tests/known_bugs/test_run_js.py::test_an_install_that_says_it_is_not_global_loads_no_stopped_plugin
