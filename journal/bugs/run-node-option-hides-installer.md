# run-node-option-hides-installer
- **Found by:** an independent tester of the fixes to `keel run` and `keel setup`
- **How it showed:** Below `env -i`, `node --dns-result-order ipv4first npm`, `node -C dev npm` and `python -m pip.__main__` installed a revoked package with exit 0.
- **Cause:** Only five of Node's options were known to take the next word, and the agent did not know pip by that module.
- **Fix:** The list has those of `node --help`, but for the test runner's and those that take the place of a script or build one. `.__main__` is dropped from a module's name.
- **Test:** tests/installers/test_lost_variables.py::test_an_interpreters_own_options_do_not_hide_the_installer
- **Cost:** An option that a later Node adds hides the script until it is listed, if its value follows without `=`.
- **Attempt to break it:** An independent tester compared the list with Node 24.19's own table of options, and ran those in doubt. [One was missing and one takes no next word](run-node-config-option-hides-installer.md). Its tests fail with the source change reverted, and passed three times on busy cores.
