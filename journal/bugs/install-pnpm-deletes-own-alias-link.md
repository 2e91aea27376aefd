# install-pnpm-deletes-own-alias-link

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** A link `node_modules/app` to the project, made by hand, was deleted. pnpm keeps it.
- **Cause:** The fix of install-pnpm-member-keeps-old-link took any link to a folder of the workspace for an installer's.
- **Fix:** Only those in pnpm's record of its last install count.
- **Test:** `tests/install/test_unusual_projects.py::test_a_members_link_to_the_workspace_goes_without_a_receipt`
- **Cost:** That record is parsed if there is an unknown link. Not measured.
- **Attempt to break it:** An independent tester read the change and ran the case again, which holds. Of other work that pnpm keeps, keel then still deleted a folder generated beside a package with an install script, and a rebuild under `--ignore-scripts`.
