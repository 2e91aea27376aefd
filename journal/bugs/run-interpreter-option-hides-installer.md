# run-interpreter-option-hides-installer

- **Found by:** an independent tester of the fixes to `keel run` and `keel setup`
- **How it showed:** Below `env -i`, `python -mpip`, `python -X utf8 -m pip` and `node -r MODULE npm` installed a revoked package with exit 0.
- **Cause:** [The watcher](../watching-descendants.md) and the agent each took an interpreter's first argument without a dash for its script.
- **Fix:** One function serves both. It passes over an option's value, and reads a module that is joined to `-m`.
- **Test:** tests/installers/test_lost_variables.py::test_an_interpreters_own_options_do_not_hide_the_installer, which was not run without the fix. Such commands were, by hand.
- **Cost:** Node's options that take the next word must be listed. At first only five were.
- **Attempt to break it:** Ran ten more spellings below `env -i`. Joined flags, values after `=` and `--` held. Four installed: [run-node-option-hides-installer](run-node-option-hides-installer.md). Without the fix the test's installer is never noticed, and waits until it is ended.
