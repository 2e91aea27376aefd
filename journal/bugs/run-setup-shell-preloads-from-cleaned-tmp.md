# run-setup-shell-preloads-from-cleaned-tmp

- **Found by:** an independent tester
- **How it showed:** With a space in keel's path and /tmp cleaned, new shells preloaded a name that any user could take.
- **Cause:** The link without spaces was made in /tmp, once for the agent's life.
- **Fix:** It is made for each shell: in /run for root, whose commands may change their user, and otherwise in `KEEL_HOME` or /run/user. Only if none of those will do is it in /tmp, where each new shell checks its owner.
- **Cost:** A few system calls for each shell, only with such a path.
- **Test:** tests/installers/test_setup.py::test_a_keel_with_a_space_in_its_path_preloads_nothing_that_others_could_replace
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
