# install-kill-loses-users-command

- **Found by:** a review of the specifications and the journal.
- **How it showed:** A kill of `keel install` while pnpm ran lost the user's own entries in `node_modules/.bin`.
- **Cause:** pnpm 12 clears that folder, and keel had the copies only in memory. It had none of a link whose target was missing.
- **Fix:** They are copied to `node_modules/.keel-commands` and synced before pnpm starts. They are put back when it ends, or as the next install begins.
- **Test:** tests/install/test_pnpm_settings.py::test_a_kill_while_pnpm_runs_loses_no_command_of_the_users
- **Cost:** None.
