# run-linked-modules-tool-runs-revoked

- **Found by:** an independent tester
- **How it showed:** Where web/node_modules was a link to a folder of another name, `web/node_modules/.bin/TOOL` ran a revoked package from the folder above.
- **Cause:** The gate learned of such a link only from the folders above a program's real files and its working folder.
- **Fix:** It also notes the links in the paths on each program's command line, before that program runs.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_tool_that_is_started_through_a_linked_folder_of_modules_is_judged
- **Attempt to break:** An independent tester found `run-node-path-link-runs-revoked`.
