# run-restored-cache-runs-namesake

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** npx, bunx, `yarn dlx` and `uv run --with` ran a file that was revoked by its digest, from a cache that a script had restored into the vetted folder. A valid file had its name and version.
- **Cause:** A restored download was judged by its name and version.
- **Fix:** A download that the agent has not served erases the folder ([design](../what-is-handed-on.md#a-restored-cache)).
- **Test:** `tests/installers/test_handed_on.py::test_nor_does_the_namesake_of_a_valid_one`
- **Cost:** Restoring valid packages there erases the folder too, which can fail an `--offline` command, or another install that is under way.
- **Attempt to break it:** Held. An independent tester looked for valid caches that are erased, under npx, bunx and `yarn dlx`: 12 odd names and versions, 6 tools at once, a restart of the agent, a revocation of another tool, and git, local, bundled and forked packages. uv got 14 wheels, sources and addresses, 5 runs at once and a revocation. Only run-yarn-misreads-version-with-npm erased one. An entry that was planted during 5 concurrent npx or bunx erased the folder once and not again in 40 s, and failed 4 and 3 runs that were under way. Its test fails with the source change reverted, and passed three times on busy cores.
