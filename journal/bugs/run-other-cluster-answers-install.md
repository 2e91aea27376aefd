# run-other-cluster-answers-install
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** a running pip got a revoked package from another cluster's catalog, after a second command had named that cluster.
- **Cause:** the one agent of a home changed its configuration for everybody.
- **Fix:** while a command is running, one with another file of configuration and another root is sent to the home `beside`. A changed root in the
  same file, as after a rotation, still applies to all. See [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_vetted_caches.py::test_a_command_keeps_its_cluster_while_another_names_a_second
- **Cost:** a second agent with caches of its own. An installer past the shim cannot be sent there, and is refused.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
