# run-restored-tool-runs-added-folder

- **Found by:** a review of the specifications and the journal
- **How it showed:** In a restored tree of npx's, an added folder whose `package.json` stated no release ran.
- **Cause:** A folder that claimed to be nothing was compared with nothing.
- **Fix:** In a restored tree it counts as foreign, unless its installer's notes call it a source tree.
- **Test:** tests/installers/test_restored_caches.py::test_a_folder_that_a_restore_adds_to_a_tool_does_not_run_under_no_name
