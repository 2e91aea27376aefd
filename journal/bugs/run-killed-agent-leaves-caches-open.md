# run-killed-agent-leaves-caches-open
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** after a SIGKILL of the agent, a uv and a Bun in a shell from `keel setup` installed a revoked package from keel's own caches.
- **Cause:** only the agent itself ever shut the link to the caches.
- **Fix:** a small child of the agent shuts it when the pipe between them closes, or when the beat that the agent last vouched by expires. See [the
  design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_vetted_caches.py::test_the_caches_are_shut_without_the_agents_help
- **Cost:** one more idle Python process for each agent. A SIGKILL of both at once still leaves the link open until the next agent starts.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
