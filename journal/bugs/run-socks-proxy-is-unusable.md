# run-socks-proxy-is-unusable
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** with `ALL_PROXY=socks5://...`, nothing that the agent passes on arrived.
- **Cause:** the agent could use only HTTP proxies.
- **Fix:** it speaks SOCKS 5, for tunnels, for requests that it passes on, and for its questions to an index. See [the design](../passing-on-requests.md).
- **Test:** tests/installers/test_socks.py::test_a_host_is_reached_through_it
- **Cost:** SOCKS 4 is still refused, with the reason. The connector overrides a private method of aiohttp.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
