# run-restored-cache-gaps

- **Found by:** an independent tester
- **How it showed:** A cache of Yarn 1's that was restored into `$XDG_CACHE_HOME` gave an unlisted package.
- **Cause:** That folder counted as private, though nothing compares its contents.
- **Fix:** Downloads there are vetted as in a script's own cache.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_yarn_takes_nothing_unlisted_from_what_is_restored_into_the_general_cache
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
