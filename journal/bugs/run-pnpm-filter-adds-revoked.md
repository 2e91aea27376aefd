# run-pnpm-filter-adds-revoked
- **Found by:** an independent tester of the clients.
- **How it showed:** `pnpm --filter web add ../x.tgz` installed a revoked tarball, and so did `add` after an option that keel did not know.
- **Cause:** keel looked for the path only from the current folder, and took an option's value for the command.
- **Fix:** paths are tried from every member's folder, and a known command counts before an option's value. The tree is judged afterwards. See [the
  design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_a_local_tarball_is_refused_before_a_native_installer_starts
- **Cost:** a stopped tarball at the same relative path from another member refuses the command too.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
