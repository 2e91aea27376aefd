# image-docker-falls-back-upstream

- **Found by:** an independent tester
- **How it showed:** With keel as a mirror, a revoked image came from upstream after the 403.
- **Cause:** No answer of a mirror keeps a runtime from falling back. We had tried only answers.
- **Fix:** The agent is the Docker daemon's proxy, so the fallback reaches the agent too. See [the decision](../docker-behind-the-agent.md).
- **Cost:** The daemon cannot push to an upstream, and reaches no registry while the agent is down.
- **Test:** tests/containers/test_docker.py::test_after_a_refusal_there_is_nothing_to_fall_back_to

The expected failure had Podman stand in for Docker, with a hand-written mirror setting and an upstream on loopback, which no Go program sends through a proxy. Its successor runs Docker with the settings that `keel setup` writes.
