# run-setup-follows-bashrc-return

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** With Debian's .bashrc, `ssh HOST npm ci` installed a revoked package after `keel setup`.
- **Cause:** That file returns before keel's lines in a shell that is not interactive.
- **Fix:** One more line goes before such a return, for those shells alone.
- **Test:** tests/installers/test_setup.py::test_a_shell_that_leaves_its_bashrc_early_is_protected
- **Cost:** Each command over ssh starts the agent. Only the usual one-line forms and Debian's are recognised.
- **Attempt to break it:** An independent tester tried eight forms of the return, each with a rerun and `--undo`, and both of those over 0.3.0's lines. Two forms were missed: run-setup-misses-other-returns.
