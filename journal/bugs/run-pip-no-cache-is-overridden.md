# run-pip-no-cache-is-overridden

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `--no-cache`, or that setting in pip.conf, still gave a cached build.
- **Cause:** keel added `--cache-dir`, which counts last.
- **Fix:** It relies on the variable, and adds the option only for `--isolated`.
- **Test:** tests/installers/test_as_without_keel.py::test_a_cache_that_is_cleared_or_turned_off_gives_no_earlier_build
- **Cost:** None known.
- **Attempt to break it:** An independent tester installed after `pip cache purge`, `uv cache clean`, `uv cache prune` and
  `bun pm cache rm`, and with `--no-cache` and its variable. All ended as without keel.
