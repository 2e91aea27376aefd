# install-fails-when-agent-ends

- **Found by:** an independent tester of the clients
- **How it showed:** The agent died during the scripts, all succeeded, and the exit code was 1.
- **Cause:** The last steps ran in the agent.
- **Fix:** The command gets those steps and the locks with the agent's report ([design](../sequences-of-installs.md#the-agent)).
- **Test:** `tests/install/test_turns.py::test_a_tree_is_locked_until_the_last_script_has_ended`
- **Cost:** After an installer has run, the command imports the layouts. Not measured.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
