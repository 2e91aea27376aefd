# run-setup-fails-open
- **Found by:** an independent tester of the clients.
- **How it showed:** with the disk of KEEL_HOME full, a login shell and a CI step installed a revoked package with exit 0.
- **Cause:** `keel setup --env` printed nothing when it failed, and `eval` of nothing succeeds.
- **Fix:** it then prints an environment in which installs fail, and `false`. See [the design](../setting-up-shells.md).
- **Test:** tests/installers/test_setup.py::test_a_shell_without_its_agent_starts_and_installs_nothing
- **Cost:** such a shell has no proxy for other downloads either, and leaves a small temporary folder.
- **Attempt to break it:** an independent tester opened login shells on a new home, with the cluster paused and with the port taken, and closed one by a missing configuration and mended it. Nothing was found.
