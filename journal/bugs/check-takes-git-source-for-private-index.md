# check-takes-git-source-for-private-index

- **Found by:** an independent tester.
- **How it showed:** The check exited 1 for an unlisted public pin beside a git dependency, or below a folder with an unrelated environment that has an index.
- **Cause:** Every address in a table of sources counted as an index, and so did the environments in every folder up to the root.
- **Fix:** A git source is no index. Environments count up to the repository's root, or else one folder up.
- **Cost:** Not measured.
- **Test:** tests/intake/test_check_as_install.py::test_a_git_source_or_another_projects_environment_makes_no_pin_private
- **Attempt to break:** An independent tester checked a public pin beside a git source of uv's. It exited 0.
