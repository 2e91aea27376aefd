# image-users-registries-conf-bypasses-keel

- **Found by:** an independent tester
- **How it showed:** A user with any `registries.conf` pulled a revoked image straight from upstream.
- **Cause:** For such a user the system's drop-ins are not read.
- **Fix:** `keel setup` links the drop-in for whoever runs it, and writes a `profile.sh` that does so for others at their login.
- **Cost:** not measured
- **Test:** tests/containers/test_runtimes.py::test_a_user_with_a_registries_conf_gets_the_drop_in
- **Attempt to break:** An independent tester tried it, and it held.
