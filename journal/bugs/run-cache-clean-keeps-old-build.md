# run-cache-clean-keeps-old-build

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** After `pip cache purge` or `uv cache clean`, a reinstall gave the earlier build.
- **Cause:** Those commands got the user's own cache.
- **Fix:** Only the commands that print its path do.
- **Test:** tests/installers/test_as_without_keel.py::test_a_cache_that_is_cleared_or_turned_off_gives_no_earlier_build
- **Cost:** They no longer free the user's own cache.
- **Attempt to break it:** An independent tester installed after `pip cache purge`, `uv cache clean`, `uv cache prune` and
  `bun pm cache rm`, and with `--no-cache` and its variable. All ended as without keel.
