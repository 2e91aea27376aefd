# authority-lost-versions-stub-stays-in-caches

- **Found by:** an independent tester
- **How it showed:** pnpm, Yarn 4 and Bun went on failing from their caches after a lost version was published again.
- **Cause:** An attempt at [authority-lost-npm-version-is-called-absent](authority-lost-npm-version-is-called-absent.md) listed a made-up description.
- **Fix:** That attempt was undone.
- **Cost:** That bug is open again.
- **Test:** `tests/cluster/test_lost_bytes.py::test_no_installer_steps_back_from_a_lost_npm_version`
- **Attempt to break:** An independent tester ran npm, pnpm 10 and 12, Yarn 1 and 4 and Bun before and after a lost version was published anew. All then installed it, except Bun where it was optional, which exited 0 without it.
