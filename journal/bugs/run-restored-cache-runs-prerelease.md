# run-restored-cache-runs-prerelease

- **Found by:** a review of the fix of run-restored-cache-runs-namesake
- **How it showed:** bunx ran a prerelease that was revoked by its digest, from a cache that a script had restored into the vetted folder.
- **Cause:** Bun hashes that part of the version in a folder's name, so the folder passed for a local package.
- **Fix:** Such a folder counts as a download ([design](../what-is-handed-on.md#a-restored-cache)).
- **Test:** `tests/installers/test_handed_on.py::test_nor_does_the_namesake_of_a_prerelease`
- **Cost:** None known.
- **Attempt to break it:** Held. An independent tester restored namesakes of 5 more versions, with build parts, several dashes and a numeric prerelease: bunx ran none. 9 valid versions of that kind, local and git prereleases, and 6 bunx at once erased nothing. Its test fails with the source change reverted, and passed three times on busy cores.
