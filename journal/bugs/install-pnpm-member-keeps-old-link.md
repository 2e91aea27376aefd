# install-pnpm-member-keeps-old-link

- **Found by:** an independent tester of `keel install`
- **How it showed:** A member kept its link to a workspace package that it no longer needs.
- **Cause:** Without a receipt, the link was taken for the user's.
- **Fix:** A link that pnpm's record of its last install names counts as an installer's.
- **Test:** `tests/install/test_unusual_projects.py::test_a_members_link_to_the_workspace_goes_without_a_receipt`. Seen to fail on afeeb60.
- **Cost:** None known.
- **Attempt to break it:** An independent tester tried links made by hand, and found install-pnpm-deletes-own-alias-link.
