# run-setup-shell-static-parent-installs-revoked

- **Found by:** an independent tester
- **How it showed:** In a `keel setup` shell, a static tool started uv with its own environment, and uv installed a revoked wheel with exit 0.
- **Cause:** The shell was not below the gate, and neither a library nor a variable reached that uv.
- **Fix:** The shell is below the gate, which hands any installer to a launcher as it starts ([design](../shells-below-the-gate.md)).
- **Tried before:** Having the library hand over every static program. Ten starts took 1,112 to 1,241 ms against 14 to 18, and a program that the shell itself started still got past.
- **Test:** tests/installers/test_shells.py::test_a_static_tools_installer_gets_no_revoked_wheel
