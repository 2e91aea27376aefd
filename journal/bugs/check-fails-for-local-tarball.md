# check-fails-for-local-tarball

- **Found by:** an independent tester.
- **How it showed:** The check exited 1 for an installed project with a `file:` tarball, and asked upstream for its name.
- **Cause:** The fix of `check-passes-unrecorded-node-modules` took a locked package without an address for one of the default registry.
- **Fix:** Only a lockfile's downloads from a registry count as such.
- **Cost:** Not measured.
- **Test:** tests/intake/test_check_as_install.py::test_an_installed_local_tarball_passes_and_does_not_go_upstream
- **Attempt to break:** An independent tester checked npm projects with a local tarball. An allowed one exited 0, and a revoked one 3.
