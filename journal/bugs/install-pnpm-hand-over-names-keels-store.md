# install-pnpm-hand-over-names-keels-store

- **Found by:** an independent tester.
- **How it showed:** After `keel install` of a pnpm project with `nodeLinker: hoisted` or a `.pnpmfile.cjs`, or from a workspace's member, a plain `pnpm add` failed with ERR_PNPM_UNEXPECTED_STORE.
- **Cause:** There were two ways to hand an install over, and only the later one named the user's store afterwards. The store was known only once all settings had been understood.
- **Fix:** Reading pnpm's settings is apart from understanding them, and there is one way to hand over.
- **Cost:** The settings are read once more before pnpm starts. Not measured. If keel cannot read them at all, the tree still names keel's store.
- **Test:** tests/install/test_pnpm_goes_on.py
- **Attempt to break:** An independent tester found [`install-pnpm-other-places-name-keels-store`](install-pnpm-other-places-name-keels-store.md). An independent tester tried seven settings under pnpm 10 and eight under 12, and found `install-pnpm-other-places-name-keels-store`.
