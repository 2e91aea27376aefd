# run-proxy-sends-token-to-wrong-host
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** on a kept connection, the request for a second host went to the first, with its token.
- **Cause:** after the first request the agent copied bytes, and did not tell the client that the connection was for one host.
- **Fix:** exactly one request's body is passed on, and the answer says `Connection: close`. See [the
  design](../passing-on-requests.md).
- **Test:** tests/installers/test_passing_on.py::test_each_request_on_a_kept_connection_reaches_only_its_own_host, and
  test_a_request_that_is_sent_ahead_does_not_reach_the_host_before_it
- **Cost:** a new loopback connection for each plain HTTP request; not measured.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
