# run-edit-reaches-other-project
- **Found by:** an independent tester of the clients.
- **How it showed:** an edit in one project's node_modules reached another, with pnpm's or Bun's global store, Yarn's linker `pnpm`, or
  `YARN_NM_MODE`.
- **Cause:** those settings still linked into the vetted cache.
- **Fix:** the global stores are turned off, the mode is overridden wherever it is set, and Yarn's linker gets a global folder for each project. See
  [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_bystanders.py::test_no_setting_lets_an_edit_reach_another_project
- **Cost:** more copies. With that linker, a project that is installed again may find its own edit.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
