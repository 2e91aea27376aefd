# load-paused-agent-hangs-install

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** With the agent paused, the command waited for ever, in silence.
- **Cause:** It had no limit on the agent's answer.
- **Fix:** The agent says a word each second. After 10 s without one, the command does the work itself, under the same locks ([design](../sequences-of-installs.md#the-agent)).
- **Test:** `tests/install/test_turns.py::test_an_install_does_without_an_agent_that_is_paused`
- **Cost:** 10 s for each install while the agent is paused.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
