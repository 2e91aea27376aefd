# run-by-path-refusal-keeps-exit-code

- **Found by:** the project's tests, and an independent tester
- **How it showed:** Below `keel run`, npm and Yarn 1 by their paths were refused a revoked download. keel printed the reason, but exited 1.
- **Cause:** The agent met such an installer only in a middleware that proxied requests never reach.
- **Fix:** The gate tells the agent of each installer's start. A script that itself ignores the failure still ends as it chooses, as with an installer by name.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_an_installer_by_its_path_exits_3_for_a_refused_download, and the test after it
