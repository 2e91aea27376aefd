# install-script-rerun-erases-generated

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** A second run deleted a hidden folder that the user had generated beside a package with an install script, and the project no longer started.
- **Cause:** All hidden entries went before a script ran again, since nothing said which of them it had made.
- **Fix:** A synced record has those that appeared while the scripts ran. Only they go, and only if unchanged ([design](../what-scripts-leave.md#hidden-folders)).
- **Test:** `tests/install/test_pnpm_builds.py::test_what_the_user_has_generated_stays_when_a_script_runs_again`, and `test_what_a_failed_script_has_made_is_not_in_the_way_of_the_next`
- **Cost:** One sync where a script makes such an entry, not measured. A script that fails if its output exists now fails where keel cannot show that output to be the script's. keel then names it.
- **Attempt to break it:** An independent tester tried a Prisma-like stub and pnpm's own trees, under pnpm 10 and 12. That found [a loss under `--omit dev`](install-omit-dev-erases-generated.md), and confirmed that a script with a plain `mkdir` fails over pnpm's own tree, which is not fixed.
