# check-passes-plain-file-in-node-modules

- **Found by:** an independent tester.
- **How it showed:** A revoked plain file in `node_modules/.bin` or `node_modules/.cache` got an all-clear.
- **Cause:** Everything below `node_modules` counted as part of a package, and was not hashed. So did everything in `site-packages`.
- **Fix:** Entries of those folders that belong to no package are hashed.
- **Cost:** Tools' caches in `node_modules` are read whole. Not measured.
- **Test:** tests/intake/test_check_as_install.py::test_a_plain_file_among_installed_packages_is_found
- **Attempt to break:** An independent tester tried it, and it held.
