# run-restored-tool-runs-added-file

- **Found by:** an independent tester
- **How it showed:** A tree of npx's was restored with a `lib.js` beside the package's `lib/index.js`. `npx` ran it, exit 0.
- **Cause:** Only the files that the archive has were compared.
- **Fix:** In a restored tree, a package's other files count too, and so does a `NAME.js` beside it. A tree is restored if the dates of its `node_modules` or of npm's note were set afterwards. Going by every installer's note failed: trees of pnpm and Bun passed for restored. By reading, an added folder whose `package.json` states no release may still pass; the rest is [run-edited-cache-is-trusted](../bugs/run-edited-cache-is-trusted.md).
- **Cost:** A walk of each restored package, not measured. A restored home with a tool that has added files of its own starts its npm cache anew.
- **Test:** tests/installers/test_restored_caches.py::test_a_file_that_a_restore_adds_to_a_tool_does_not_run
- **Attempt to break:** None yet.
