# run-renamed-modules-folder-installs-revoked

- **Found by:** an independent tester
- **How it showed:** With pnpm's `modulesDir` or Yarn's `--modules-folder`, an install laid or kept a revoked package, and it ran.
- **Cause:** Only a folder named `node_modules` held packages, and pnpm's private store kept the stopped one.
- **Fix:** A stop takes it out of the store, an install's end reads the folder that its settings name, and the gate knows such a folder by its installer's notes. See [three defences](../three-defences.md).
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_folder_of_modules_is_judged_under_any_name
- **Attempt to break:** An independent tester found `run-yarnrc-modules-folder-keeps-revoked`.
