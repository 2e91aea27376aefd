# run-idle-node-option-hides-installer

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** Below `env -i`, an npm behind `node --input-type commonjs` or `node --test-timeout 5` installed a revoked tarball outside the working folder, with exit 0. Behind `-r fs` it was refused.
- **Cause:** The list of Node's options leaves out those that have no effect on a script. Node accepts them all the same, and their value is taken for the script.
- **Fix:** The list has the other options that Node 24's help shows with a value.
- **Test:** `tests/installers/test_lost_variables.py::test_an_option_without_effect_on_a_script_does_not_hide_npm`, which failed before.
- **Cost:** A later Node may add one.
- **Attempt to break it:** It held, for an independent tester, who ran its test and compared the added options with the help of Node 24 and 26. Each takes a value there, so none swallows the name of a script. No other option was run.
