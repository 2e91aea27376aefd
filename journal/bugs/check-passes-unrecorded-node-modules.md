# check-passes-unrecorded-node-modules

- **Found by:** a developer, while fixing `check-passes-never-fetched-version`.
- **How it showed:** A package that was revoked only by its digest got exit 0, if the catalog never had it and its `node_modules` recorded no hash.
- **Cause:** Only packages with a recorded hash were tied to the catalog's files.
- **Fix:** The others are too. Yarn's notes, a lockfile beside the folder, or else the settings of every installer say whether the name is public. A public one that upstream lacks makes the check incomplete, and any other unlisted one is named as skipped.
- **Cost:** Intake fetches the tarballs of such a tree once. Not measured.
- **Test:** tests/intake/test_check_as_install.py::test_revoked_bytes_in_a_tree_without_hashes_are_found
- **Attempt to break:** An independent tester found `check-fails-for-local-tarball`, `check-workspace-member-leaks-private-name`, `check-fails-for-bundled-packages`.
