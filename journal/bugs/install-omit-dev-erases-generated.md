# install-omit-dev-erases-generated

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** `keel install --omit dev` deletes the hidden folder that a full install's scripts have generated with a development tool, and leaves a stub.
- **Cause:** What the scripts had made was deleted although they could no longer make it.
- **Fix:** The record has the kinds of dependencies that were installed, and the folder stays if one is now omitted ([design](../what-scripts-leave.md#what-a-second-look-found)).
- **Test:** `tests/install/test_pnpm_builds.py::test_what_a_script_has_made_with_an_omitted_tool_stays`
- **Cost:** A script that fails if its output exists now fails in that install, and keel names the folder.
- **Attempt to break it:** An independent tester ran seven installs in a row, with and without `--omit dev` and `--ignore-scripts`, under both pnpms. The folder was there after each.
