# intake-python-proxy-gives-404
- **Found by:** an independent tester of the fixes to the agent's proxy.
- **How it showed:** pip and uv got a 404 for every file when their index was a faithful proxy that is no upstream.
- **Cause:** the agent's listing gave addresses of its own making and did not remember them. It then looked for each at the proxy.
- **Fix:** the listing states those addresses, so they are remembered like any other. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/intake/test_other_indexes.py::test_python_installers_work_through_a_proxy_that_is_no_upstream
- **Cost:** the proxy's host is a source for other programs too, as after a lockfile. An address that is kept without a hash does not outlive the agent.
- **Attempt to break it:** An independent tester ran pip, uv, npm and pnpm through a proxy, a default index that lacks
  the name, and an index that redirects with 307 to an upstream that is down. Each valid package installed, and no
  revoked one.
