# run-node-config-option-hides-installer

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** Below `env -i`, keel did not notice an npm behind `node --experimental-config-file` or `node --debug-port 0`.
- **Cause:** The fix of run-node-option-hides-installer listed the first as taking the next word, which in Node 24.19 it does not. The second is an alias that it lacked.
- **Fix:** The list follows that Node.
- **Test:** `tests/installers/test_lost_variables.py::test_an_interpreters_own_options_do_not_hide_the_installer`
- **Cost:** In a Node where the first does take the next word, that hides the script, as before that fix.
- **Attempt to break it:** Held. An independent tester compared the list with Node 24.19's own table, and ran a script behind five of the options that it lacks. [Those without effect on a script still hide it](run-idle-node-option-hides-installer.md). An npm behind `--title x` was missed in one of three runs on a starved machine, which the docs allow for. Its test fails with the source change reverted, and passed three times on busy cores.
