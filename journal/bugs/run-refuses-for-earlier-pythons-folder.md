# run-refuses-for-earlier-pythons-folder

- **Found by:** an independent tester
- **How it showed:** `keel run -- uv sync` exited 3 for a revoked package in the `lib/python3.9` of an upgraded environment.
- **Cause:** The end of an install judged every site folder.
- **Fix:** It uses the rule of [`keel install`](install-refuses-for-earlier-pythons-folder.md). The gate still denies those files.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_an_earlier_pythons_folder_refuses_no_install
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
