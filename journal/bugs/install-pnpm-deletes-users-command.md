# install-pnpm-deletes-users-command

- **Found by:** an independent tester.
- **How it showed:** A user's script in `.bin` and a user's link into `.pnpm` were deleted.
- **Cause:** Ownership was guessed from content.
- **Fix:** Only what the plan, keel's receipt or pnpm's records account for is deleted. That alone was not enough: pnpm 12 clears `.bin` when keel starts it, so keel puts the user's commands back.
- **Cost:** pnpm runs after each install while such an entry is there. A kill of keel during that run could still lose the command, until [a later fix](install-kill-loses-users-command.md).
- **Test:** tests/install/test_as_the_installer.py::test_only_the_commands_and_links_of_the_last_install_are_deleted
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
