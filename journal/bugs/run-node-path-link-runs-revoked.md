# run-node-path-link-runs-revoked

- **Found by:** an independent tester
- **How it showed:** A revoked package ran, exit 0, where `NODE_PATH` named a node_modules that was a link to a folder of another name.
- **Cause:** The gate learned such links from command lines and working folders only.
- **Fix:** It also reads each starting program's `NODE_PATH`.
- **Cost:** One more read of `/proc` for each program. Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_linked_folder_of_modules_in_node_path_is_judged
- **Attempt to break:** An independent tester tried it, and it held.
