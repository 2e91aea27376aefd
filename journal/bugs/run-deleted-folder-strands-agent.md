# run-deleted-folder-strands-agent

- **Found by:** an independent tester
- **How it showed:** After `KEEL_HOME/run` was deleted, every `keel run` said that the agent did not answer.
- **Cause:** The agent still held its lock, so it was kept although its socket had gone.
- **Fix:** An agent without a socket is replaced.
- **Cost:** None known.
- **Test:** tests/agent/test_control.py::test_an_agent_whose_folder_of_caches_was_deleted_is_replaced
- **Attempt to break:** An independent tester tried it, and it held.
