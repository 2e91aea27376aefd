# run-paused-agent-hangs-new-shells
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** with the agent paused, a new shell still waited after 60 s.
- **Cause:** `keel setup --env` waited 300 s, twice.
- **Fix:** it gives up after 15 s, and the shell starts as one whose agent cannot start. See [the
  design](../setting-up-shells.md).
- **Test:** tests/installers/test_setup.py::test_a_shell_without_its_agent_starts_and_installs_nothing[is paused]
- **Cost:** an agent that takes longer than that to start leaves the shell without downloads.
- **Attempt to break it:** an independent tester read the change, and ran `keel setup` and its undo on a new home. Nothing was found.
