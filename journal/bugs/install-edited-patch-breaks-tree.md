# install-edited-patch-breaks-tree

- **Found by:** an independent tester of `keel install`
- **How it showed:** After a patch was edited, its package was deleted before pnpm refused the lockfile.
- **Cause:** Only the patches' names were compared.
- **Fix:** Their hashes are compared too, and pnpm gets an install in which one differs.
- **Test:** `tests/install/test_unusual_projects.py::test_an_edited_patch_changes_nothing`. Seen to fail on afeeb60.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran its test with and without it, and found nothing.
