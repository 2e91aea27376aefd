# run-stopped-release-refuses-install-elsewhere

- **Found by:** an independent tester
- **How it showed:** `pip install --prefix` installed, but exited 3, if its own environment had a stopped release with a `.pth` file.
- **Cause:** Whatever an installer had looked at counted as its project.
- **Fix:** For an install that names another destination, only that is judged.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_pip_fills_another_prefix_from_an_environment_with_a_stopped_release
- **Attempt to break:** An independent tester tried it, and it held.
