# check-workspace-member-leaks-private-name

- **Found by:** an independent tester.
- **How it showed:** The check asked the public upstream for a private package in a workspace member's `node_modules`, and exited 1.
- **Cause:** The fix of `check-passes-unrecorded-node-modules` took a package for public unless something right beside its `node_modules` said otherwise.
- **Fix:** The settings decide only for a project's own folder with no record, and with no `package.json` above the project.
- **Cost:** An unlisted one is judged by name, and named as skipped.
- **Test:** tests/intake/test_check_as_install.py::test_a_package_that_may_be_no_download_passes_and_does_not_go_upstream
- **Attempt to break:** An independent tester checked four folders of a workspace under pnpm 10 and 12. No private name went upstream, unless the check's own environment named the public registry.
