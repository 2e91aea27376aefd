# operator-host-with-final-dot-is-unreachable

- **Cause:** The certificate kept the dot, and TLS names a host without it. Also, `[::]` was bound for IPv6 alone, and `:PORT` was deployed with no host.
- **Fix:** Certificates leave the dot out, `[::]` takes IPv4 too, and `:PORT` means `0.0.0.0:PORT`.
- **Test:** `test_a_name_may_end_in_a_dot` and `test_a_port_alone_means_every_address`. `[::]` has none, since the tests listen only on loopback.
