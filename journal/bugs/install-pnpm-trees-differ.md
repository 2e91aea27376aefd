# install-pnpm-trees-differ

- **Found by:** an independent tester.
- **How it showed:** Of random projects, pnpm 12 made another tree than keel in 11 of 210, and pnpm 10 in 20 of 87.
- **Cause:** [The design](../what-verified-means.md#random-projects) has the causes that were found first. A later sweep of 260 new projects for each version found no difference under pnpm 10, and 13 under pnpm 12. All 13 had gone to pnpm whole, and their `.modules.yaml` named keel's own store.
- **Fix:** After such an install the file names the user's store, as it does when pnpm only completes a tree. The 13 then matched. The sweep does not count an empty `.pnpm/node_modules`, nor what a second run of pnpm 10 changes. The testers' generator was not kept, so their projects were not run again.
- **Cost:** Not measured.
- **Test:** tests/install/test_random_projects.py::test_a_project_that_goes_to_pnpm_whole_names_the_users_store
- **Attempt to break:** An independent tester ran the project's own generator with seeds 1001 to 1006 under pnpm 10 and 12. All twelve trees matched.
