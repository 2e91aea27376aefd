# run-yarn-network-settings-pass-the-agent

- **Found by:** an independent tester, as a lead
- **How it showed:** With a proxy for the registry's host in `networkSettings`, Yarn 4 dialled that proxy in place of keel's.
- **Cause:** That setting outranks Yarn's variables, and keel did not read it.
- **Fix:** Yarn is refused if a pattern there with a proxy may match a source. The refusal says to name the proxy in `HTTPS_PROXY`, which the agent obeys.
- **Cost:** Such a project must move its proxy. The time was not measured.
- **Test:** tests/installers/test_js_tools.py::test_yarn_is_refused_a_proxy_of_its_own_for_a_source
- **Attempt to break:** An independent tester found `run-yarn-list-of-hosts-is-refused`.
