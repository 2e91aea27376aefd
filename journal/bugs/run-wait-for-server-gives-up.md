# run-wait-for-server-gives-up

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `curl --retry-connrefused` failed at once, and urllib raised no `URLError`.
- **Cause:** A client cannot see a refused connection through a proxy.
- **Fix:** The agent makes curl's retries for it, and the hook gives urllib the server's own error
  ([design](../what-is-handed-on.md)).
- **Test:** tests/installers/test_own_connections.py::test_curl_waits_for_a_server and
  test_urllib_says_that_a_port_is_closed
- **Cost:** curl's last failure has exit 56, and not 7. Other programs still see a reset: that is run-closed-port-looks-reset.
- **Attempt to break it:** an independent tester ran curl with retries, and urllib, against a closed port, and both ended as this entry says. Reading the code beside it confirmed run-curl-resolve-tries-one-address.
