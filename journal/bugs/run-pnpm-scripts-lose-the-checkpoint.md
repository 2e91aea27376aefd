# run-pnpm-scripts-lose-the-checkpoint
- **Found by:** an independent tester of the clients.
- **How it showed:** a uv or pnpm that a postinstall started by its path, below pnpm 12, installed a revoked local file.
- **Cause:** keel took `SSL_CERT_DIR` from a vetted installer to spare it the wait, and its scripts inherited that.
- **Fix:** the variable stays, for every installer but uv. The agent lets the process that a launcher has just started pass at once. See [the
  design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_js_hooks.py::test_an_installer_that_a_lifecycle_script_starts_by_its_path_is_vetted
- **Cost:** one short pause of pnpm; not measured.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
