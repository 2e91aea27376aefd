# install-kept-build-is-larger-archive

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** `keel install --ignore-scripts` kept a revoked namesake that a plain pnpm 12 had left. It had the locked archive's files, and a `lib.js` that Node prefers to `lib/index.js`.
- **Cause:** Added files passed for a build's.
- **Fix:** A build is refused if pnpm's store has another archive of its name and version ([design](../what-scripts-leave.md#what-a-third-look-found)). Without that store it still stays: that is install-restored-build-is-larger-archive.
- **Test:** `tests/install/test_pnpm_builds.py::test_a_build_is_refused_if_pnpm_has_had_a_namesake`
- **Cost:** The store's keys are read for each kept build, not measured. A real build is refused too while the store has a namesake.
- **Attempt to break it:** Held. An independent tester ran the real esbuild, an addon that node-gyp compiled, and scripts that write what sharp's and Prisma's do, under pnpm 10 and 12, first built by pnpm or by keel. `--ignore-scripts` refused none and changed no file of theirs, and esbuild and the addon still ran. The real sharp and Prisma were not tried, nor another namesake. Its test fails with the source change reverted, and passed three times on busy cores.
