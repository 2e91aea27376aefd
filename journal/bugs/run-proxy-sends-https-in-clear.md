# run-proxy-sends-https-in-clear

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** An HTTPS request by axios 1.7 left the machine as plain text, with its token.
- **Cause:** It sends an https address to its proxy without a tunnel, and the agent connected without TLS.
- **Fix:** The agent makes that connection with TLS and the caller's CAs, or hands it to the user's `https_proxy`.
- **Test:** tests/installers/test_passing_on.py::test_an_https_request_without_a_tunnel_leaves_with_tls
- **Cost:** A CA that only the program's own code names is not trusted.
- **Attempt to break it:** An independent tester ran the bug's reproduction again and read the ways through a user's HTTP and SOCKS proxies, and found no plain text.
