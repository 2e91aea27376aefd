# run-restored-cache-runs-namesake

- **Found by:** an independent tester of the fixes to `keel install`
- **How it showed:** npx, bunx, `yarn dlx` and `uv run --with` ran a file that was revoked by its digest, from a cache that a script had restored into the vetted folder. A valid file had its name and version.
- **Cause:** A restored download was judged by its name and version.
- **Fix:** A download that the agent has not served erases the folder ([design](../what-is-handed-on.md#a-restored-cache)).
- **Test:** `tests/installers/test_handed_on.py::test_nor_does_the_namesake_of_a_valid_one`
- **Cost:** Restoring valid packages there erases the folder too, which can fail an `--offline` command, or another install that is under way.
