# run-bun-no-proxy-fills-vetted-cache

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** A Bun script below `no_proxy` downloaded a revoked package into the vetted cache.
- **Cause:** A script was taken to install only through the agent.
- **Fix:** One that may install, for lack of a node_modules, is refused if `no_proxy` covers a source.
- **Test:** tests/installers/test_past_the_hooks.py::test_a_bun_script_may_not_install_past_the_agent
- **Cost:** Also if it imports nothing.
- **Attempt to break it:** An independent tester only read the change.
