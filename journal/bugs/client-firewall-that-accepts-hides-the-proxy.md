# client-firewall-that-accepts-hides-the-proxy

- **Found by:** an independent tester
- **How it showed:** Behind a firewall that accepts TCP and then resets or drops the handshake, keel never asked `HTTPS_PROXY`.
- **Cause:** The proxy was given up as soon as the direct connection was made.
- **Fix:** It is asked once the direct handshake has failed, or has been silent for 5 s. After that time a second dial was already allowed.
- **Test:** tests/wire/test_networks.py::test_the_proxy_is_asked_behind_a_firewall_that_accepts
- **Cost:** Behind a firewall that drops the handshake, a process's first connection takes 5 s.
