# run-long-version-erases-uv-cache

- **Found by:** an independent tester of the fixes to `keel run`
- **How it showed:** With an allowed wheel of a very long version in uv's cache, the next `uv run` erased the vetted Python caches.
- **Cause:** The fix of [run-restored-cache-by-path-is-trusted](run-restored-cache-by-path-is-trusted.md) read versions from the names
  of uv's notes, in which long ones are cut short. No catalog has such a release.
- **Fix:** A version of over 40 characters is read from the unpacked wheel.
- **Test:** tests/installers/test_handed_on.py::test_a_wheel_with_a_long_version_leaves_uvs_cache_as_it_is, which was not run
  without the fix. The tester's command was.
- **Cost:** None known.
- **Attempt to break it:** an independent tester only read the entry.
