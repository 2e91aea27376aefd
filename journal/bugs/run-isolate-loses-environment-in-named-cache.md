# run-isolate-loses-environment-in-named-cache

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** After exit 0 under `--isolate`, an environment below `POETRY_CACHE_DIR` or a named `XDG_CACHE_HOME`
  was gone.
- **Cause:** Each named cache was hidden whole.
- **Fix:** Poetry's folder of environments is spared wherever it is. Of a named `XDG_CACHE_HOME`, only the folders that
  it has, and that are no environments, are hidden.
- **Test:** tests/installers/test_as_without_keel.py::test_isolation_keeps_the_environments_in_a_named_cache
- **Cost:** What is written into one of those hidden folders is still lost.
- **Attempt to break it:** An independent tester read the change and ran the bug's reproduction again, and found nothing. No other inputs were tried.
