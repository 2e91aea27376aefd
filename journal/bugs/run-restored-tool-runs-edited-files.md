# run-restored-tool-runs-edited-files

- **Found by:** an independent tester, as a lead; a test then showed it
- **How it showed:** A tree of npx's was restored into the private cache with its notes intact and other code in a package. `npx` ran that code, exit 0.
- **Cause:** A package in a cached node_modules counted by its installer's note alone, since an install script may change it.
- **Fix:** The files that its archive has are compared too, unless the tree has an install script. What is left is [run-edited-cache-is-trusted](../bugs/run-edited-cache-is-trusted.md).
- **Cost:** Each such package is read once more, when it is first compared. Its archive was already unpacked and hashed for that. Not measured.
- **Test:** tests/installers/test_restored_caches.py::test_a_restored_tool_with_other_files_than_its_notes_say_does_not_run
- **Attempt to break:** An independent tester found `run-tool-that-saves-its-own-file-is-refused` and `run-restored-tool-runs-added-file`. Tools with CRLF or an install script still ran.
