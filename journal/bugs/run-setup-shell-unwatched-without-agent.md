# run-setup-shell-unwatched-without-agent
- **Found by:** an independent tester of the clients
- **How it showed:** In a `keel setup` shell whose agent was killed or stopped, a pip below `env -i` installed a revoked wheel with exit 0.
- **Cause:** The watcher of shells ended with its agent, and such an installer makes no connection that would start another.
- **Fix:** The watcher stays until the next has taken over, and starts an agent when it notices an installer. See [the design](../watching-descendants.md#a-shell-that-outlives-its-agent).
- **Test:** tests/installers/test_lost_variables.py::test_a_shell_is_still_watched_once_its_agent_is_gone
- **Cost:** The watcher's process stays after `keel agent --stop` while such a shell is open.
- **Attempt to break it:** In one shell, stopped the agent six times, and ran below `env -i` a revoked install or two valid ones at once. The revoked ones were killed, the valid ones worked, and the watcher ended with the shell. Its test fails without the fix, and also if only the watcher's staying is taken out.
