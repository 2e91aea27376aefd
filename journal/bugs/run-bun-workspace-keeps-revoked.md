# run-bun-workspace-keeps-revoked

- **Found by:** an independent tester
- **How it showed:** In a workspace, `bun install` and npm's linked strategy exited 0 with a revoked package in place.
- **Cause:** The gate counted only the descriptions that an installer had opened, and these open none.
- **Fix:** An install ends by judging the trees of all its workspace's members. See [three defences](../three-defences.md).
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_an_install_that_keeps_a_stopped_package_in_a_workspace_fails
- **Attempt to break:** An independent tester found `run-sandboxed-install-keeps-revoked`.
