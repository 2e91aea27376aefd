# run-idle-node-option-hides-installer

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** Below `env -i`, an npm behind `node --input-type commonjs` or `node --test-timeout 5` installed a revoked tarball outside the working folder, with exit 0. Behind `-r fs` it was refused.
- **Cause:** The list of Node's options leaves out those that have no effect on a script. Node accepts them all the same, and their value is taken for the script.
- **Fix:** None yet. None was tried.
- **Test:** `tests/known_bugs/test_run_js.py::test_an_option_without_effect_on_a_script_does_not_hide_npm`
- **Cost:** Such an installer is not watched.
