# install-undo-fails-beside-a-rebuilt-project

- **Found by:** an independent tester
- **How it showed:** After a failed build keel said `cannot put .venv back as it was`, and deleted the old packages that it had kept.
- **Cause:** For a package that is replaced at the same version, the passing name `*.keel-new-info` counts as added. The undoing stages the old record under that name, and then removes it.
- **Fix:** The passing names of records no longer count as added.
- **Test:** tests/install/test_undoing.py::test_a_build_that_fails_leaves_the_environment_of_a_project_that_is_a_package
