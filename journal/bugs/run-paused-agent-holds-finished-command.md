# run-paused-agent-holds-finished-command

- **Found by:** an independent tester
- **How it showed:** While the agent hung, `keel run` waited silently for five minutes after its command had ended, and so did a new one.
- **Cause:** The launcher could not tell an agent that hangs from one that takes long.
- **Fix:** After 5 s of silence it sends an empty request on a second connection, and gives up if that gets no reaction in 25 s. A gated command then ends by its gate's verdict. A new one exits 1 and names `keel agent --stop`.
- **Cost:** An agent that stalls for 30 s fails the commands that start meanwhile, which waited before.
- **Test:** tests/gate/test_without_agent.py::test_an_agent_that_hangs_holds_up_neither_an_ended_command_nor_a_new_one
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
