# run-setup-shell-misses-cleared-environment

- **Found by:** the author of the watcher of descendants, who knew that it did not cover such shells
- **How it showed:** In a `keel setup` shell, an installer below `env -i` installed a revoked local wheel with exit 0.
- **Cause:** Only the launcher of `keel run` watched its descendants.
- **Fix:** One child of the agent watches all such shells ([design](../watching-descendants.md)). That is not all of it:
  it cannot change an exit code, nor stop a command that is typed at the prompt. This stays open as
  run-setup-shell-keeps-cleared-exit-code.
- **Test:** tests/installers/test_lost_variables.py::test_a_shell_that_was_set_up_is_watched
- **Cost:** One more process while such a shell is open: 11 MB, and 1.3% of a core on a busy machine.
- **Attempt to break it:** an independent tester ran cleared installers in an interactive bash on a terminal: in pipelines, substitutions and background jobs, below make, timeout, strace, gdb, script and unshare, with Ctrl-Z and Ctrl-C, and with the agent or the watcher paused, killed and restarted. That found run-interpreter-option-hides-installer and run-setup-shell-unwatched-without-agent. Valid work went on, except that a gdb which follows children stopped at the watcher's signal, and a Python parent that asked for stops saw one.
