# client-wrong-clock-fails-tls

- **Found by:** an independent tester of mirrors
- **How it showed:** With TLS, a machine in 1970 or three years ahead exited 4, and such a mirror never caught up.
- **Cause:** OpenSSL judged certificates by the wall clock.
- **Fix:** Clients, mirrors and signers judge expiry by the newest signed time. See [machines out of the ordinary](../unusual-machines.md).
- **Test:** tests/client/test_odd_machines.py::test_tls_works_whatever_the_wall_clocks_show
- **Cost:** One that has no signed time yet takes an expired certificate of the cluster's own CA.
- **Attempt to break it:** An independent tester made the replica's clock wrong instead, and found
  [time-fast-beat-expires-certificates](time-fast-beat-expires-certificates.md).
