# install-projects-module-shadows-keel

- **Found by:** an independent tester of `keel install`
- **How it showed:** A project's `json.py` made keel crash before its scripts.
- **Cause:** `python -m keelmirror run` was started in the project's folder.
- **Fix:** It starts with `-P`.
- **Test:** `tests/install/test_unusual_projects.py::test_no_module_of_the_project_stands_in_for_pythons`. Seen to fail on afeeb60.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test with and without it, and found nothing.
