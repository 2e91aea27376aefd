# run-setup-shell-unknown-installer-uses-cache

- **Found by:** an independent tester
- **How it showed:** In a `keel setup` shell, a renamed copy of Yarn's script installed a revoked package offline from its own cache, with exit 0.
- **Cause:** Only installers that keel recognised were put below the gate.
- **Fix:** The whole shell is ([design](../shells-below-the-gate.md)). For a package that is revoked during an outage, see [commands in an outage](../commands-in-an-outage.md).
- **Test:** tests/installers/test_shells.py::test_an_installer_that_keel_does_not_know_takes_nothing_revoked_from_its_cache
