# check-installed-manifest-passes

- **Found by:** an independent tester of the clients
- **How it showed:** `keel check node_modules/dep/package.json` read 0 packages and exited 0 for a revoked dep. The
  folder gave exit 3.
- **Cause:** A named `package.json` was read only for what it depends on.
- **Fix:** If its folder is an installed package, that is judged too, as if the folder were named.
- **Test:** tests/installers/test_check.py::test_an_installed_packages_manifest_stands_for_that_package
- **Cost:** None known.
- **Attempt to break it:** It held for an independent tester: an alias, pnpm's layout, and a bare `package.json` from
  within the package exit 3. An allowed package, a nested `esm/package.json`, one without a version, `.vite`, and a
  source folder exit 0. The test fails with the source from before the fix, and passed three times on busy cores.
