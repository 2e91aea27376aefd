# install-refusal-changes-the-tree

- **Found by:** a review of the specifications and the journal.
- **How it showed:** After a stop during its scripts an install exited 3, and left the new tree with that package. And a backend could write into the project's folder before another package was refused.
- **Cause:** The commit could not be taken back, and builds began before any verdict.
- **Fix:** A refusal after the commit [takes the commit back](../taking-a-commit-back.md). A build in one of the user's folders waits for a first verdict on the lockfile. What scripts and backends write outside the packages is theirs, and stays.
- **Still open:** A tree that the project's installer has changed is not put back, since nothing says what that has done. So it is where npm or pnpm runs the scripts, and in an install that is handed over whole.
- **Test:** tests/install/test_failures.py::test_a_stop_during_the_scripts_leaves_both_trees_as_they_were and test_no_backend_runs_in_the_projects_folder_if_a_package_is_refused
- **Cost:** A folder's build waits for that verdict, which on a cold catalog includes admissions.
