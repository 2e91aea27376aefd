# install-project-wheel-packs-the-staging-folder

- **Found by:** an independent tester.
- **How it showed:** With `.` in the requirements, Hatchling packed the staged dependencies into the project's own wheel.
- **Cause:** The build ran while they were staged inside the project.
- **Fix:** A folder around the environment that is not editable is built before anything is staged.
- **Test:** tests/install/test_build_hooks.py::test_the_projects_own_wheel_is_built_before_anything_is_staged_in_its_folder
- **Cost:** Those installs download after the build, and not beside it.
