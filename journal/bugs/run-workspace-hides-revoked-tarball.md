# run-workspace-hides-revoked-tarball
- **Found by:** an independent tester of the clients.
- **How it showed:** without a lockfile pnpm 12 and Bun installed a revoked local tarball, in a workspace with braces, from Bun's catalog, and from
  package.yaml.
- **Cause:** keel did not read those forms, and nothing looked afterwards.
- **Fix:** it reads them, and package.json5. The tree is judged afterwards. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_js_leftovers.py::test_a_local_tarball_is_refused_before_a_native_installer_starts
- **Cost:** none known.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
