# run-pnpm-pnp-keeps-revoked

- **Found by:** an independent tester
- **How it showed:** With `nodeLinker: pnp` and `symlink: false`, `pnpm install` exited 0 with a revoked package in place.
- **Cause:** A package in `.pnpm` counted only if a link led to it.
- **Fix:** Where a project has no links at all, the packages that pnpm's own record lists count at the install's end.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_an_install_that_keeps_a_stopped_package_in_a_workspace_fails
- **Attempt to break:** An independent tester tried it, and it held.
