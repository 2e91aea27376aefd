# run-restarted-agent-forgets-indexes

- **Found by:** the author of the comparison, as its limit; a test then showed it
- **How it showed:** The agent was killed between pip's requests to a team's index and to the public one. pip then installed a stranger's version 99 of the team's project. So it did after a page of links, read or failed.
- **Cause:** What each index had told an installer was only in the agent's memory.
- **Fix:** Before it answers, the agent appends that to a file for the calling process in `KEEL_HOME/agent/asked`. The next agent takes over the refusals and the unfinished comparisons. If an index had listed files that may be its own, a second index for that project is refused, since the login and the files for a comparison are not kept. A request that no agent received is still unknown, and so is one that was answered on a full disk.
- **Cost:** Up to three unsynced appends for each listing, of about 21 µs each. A project whose two listings fall on either side of a restart is refused once, even if one index only copies the other.
- **Test:** tests/intake/test_restarted_agent.py
- **Attempt to break:** An independent tester started another installer after the restart, and the refusal held. With `keel run` paused until pip had reached the new agent, the refusal for a page of links that was down was forgotten, and a stranger's version installed.
