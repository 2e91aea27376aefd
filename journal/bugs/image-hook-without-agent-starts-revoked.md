# image-hook-without-agent-starts-revoked

- **Found by:** an independent tester
- **How it showed:** An image that was revoked while the agent was not running started beside healthy mirrors.
- **Cause:** Without an agent, the hook read only the stops on disk.
- **Fix:** The hook runs a process that does the agent's part once, and saves what it learns. See [the decision](../identifying-images.md).
- **Cost:** Such a start loads the client, and in an outage waits 5 s for the mirrors each time.
- **Test:** tests/containers/test_runtimes.py::test_without_an_agent_the_hook_asks_the_mirrors

Four tests had stopped the agent to stand for an outage. They now also pause the cluster, and assert what they did.
