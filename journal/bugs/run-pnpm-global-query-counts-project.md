# run-pnpm-global-query-counts-project
- **Found by:** an independent tester of the fix for `--global=false`.
- **How it showed:** In a project with a revoked package, `pnpm root -g` exits 3 with pnpm 10 and 12, as it did before that fix. `pnpm -g root` works.
- **Cause:** For a command that does not install, keel reads no option after the command's name, so it judges the project.
- **Attempt:** none, since it came too late for a fix to be tested by someone else.
- **Status:** open. Put `-g` first, or run it outside the project.
- **Test:** tests/known_bugs/test_run_js.py::test_pnpm_names_its_global_folder_in_a_project_with_a_stopped_package
