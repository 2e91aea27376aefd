# run-setup-shell-unprotected-without-keel

- **Found by:** an independent tester
- **How it showed:** Once keel had moved, a new `keel setup` shell printed one error, and npm installed a revoked package.
- **Cause:** The variables that close a shell were printed by the Python that was missing.
- **Fix:** The start-up line has a fallback that needs no file: a closed proxy, caches that cannot be made, and a setting on which each installer fails. It applies only if keel fails and prints nothing.
- **Cost:** The line is long. Earlier lines stay as they are until `keel setup` runs again.
- **Test:** tests/installers/test_setup.py::test_a_shell_installs_nothing_once_keel_itself_has_gone
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
