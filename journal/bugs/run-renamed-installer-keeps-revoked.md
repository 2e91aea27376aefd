# run-renamed-installer-keeps-revoked

- **Found by:** an independent tester
- **How it showed:** In a setup shell, a renamed uv, Bun or pnpm exited 0 with a revoked package in place.
- **Cause:** The library knew it by its content, and the gate only by its name, so its end was not judged.
- **Fix:** The gate has the library's rule too.
- **Cost:** A large program with such a verb is searched at its start. Not measured.
- **Test:** tests/installers/test_trigger.py::test_a_native_installer_is_handed_over_under_any_name
- **Attempt to break:** An independent tester gave a renamed uv, Bun and pnpm local archives, below the gate and in a setup shell. Valid ones installed, and revoked ones exited 3.
