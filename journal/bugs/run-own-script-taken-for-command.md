# run-own-script-taken-for-command

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `keel run -- ./go`, and Yarn 4's script `tag`, let what they started install a revoked package.
- **Cause:** They were taken for an installer's own commands by their names, which lifts guards.
- **Fix:** A shell script that is named by its path is no installer, but for Maven's and Gradle's. A name among the
  project's scripts is no command for accounts.
- **Test:** tests/installers/test_past_the_hooks.py::test_a_projects_script_with_the_name_of_a_command_lifts_no_guard
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and ran the bug's reproduction again, and found nothing. No other inputs were tried.
