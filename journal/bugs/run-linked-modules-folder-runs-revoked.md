# run-linked-modules-folder-runs-revoked

- **Found by:** an independent tester
- **How it showed:** Where `node_modules` was a link to a folder of another name, Bun and pnpm exited 0 over a revoked package, and it ran.
- **Cause:** The gate went by the name in real paths.
- **Fix:** The gate notes such a link in each folder above a program's files and working folder. An install's end reads the tree through the link.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_folder_of_modules_is_judged_under_any_name
- **Attempt to break:** An independent tester found `run-linked-modules-tool-runs-revoked`.
