# run-stop-fails-pnpm-offline

- **Found by:** an independent tester
- **How it showed:** After another project's package was revoked, `pnpm install --offline --frozen-lockfile` of valid packages exited 1, and keel named the revoked one.
- **Cause:** A stop erased all of pnpm's listings, against which pnpm 12 checks a lockfile. Any offline failure was told of every package that had been taken out.
- **Fix:** Only the stopped project's listings go. A frozen install is told only of what its project names.
- **Cost:** A kept listing may offer a version that was stopped before this machine had it. Its download is refused. The time was not measured.
- **Test:** tests/installers/test_eviction.py::test_pnpm_keeps_the_listings_by_which_it_checks_another_projects_lockfile and ::test_a_frozen_install_that_fails_offline_names_no_other_projects_package
- **Attempt to break:** An independent tester tried it, and it held.
