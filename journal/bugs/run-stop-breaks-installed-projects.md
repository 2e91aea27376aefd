# run-stop-breaks-installed-projects
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** revoking 1.1 broke a Yarn 4 project that had 1.0, and took the files from under a running `uv run --with lib==1.0`.
- **Cause:** both ran from the vetted folder, where a stop erased every version of the project.
- **Fix:** Yarn's project has its own cache, and uv's is erased by name and version. See [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_bystanders.py::test_a_stop_leaves_uv_the_other_versions_and_its_index_of_files and
  test_a_plug_n_play_project_needs_nothing_of_the_vetted_folder
- **Cost:** `uv run --with` and `uvx` still run from the vetted folder, which is erased whole when something that a file bundles is stopped.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
