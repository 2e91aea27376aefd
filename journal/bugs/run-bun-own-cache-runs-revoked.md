# run-bun-own-cache-runs-revoked

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** `bunx` and a script's auto-install ran a revoked package from the script's own cache.
- **Cause:** With a warm cache they open no leased file.
- **Fix:** With a cache of their own they are vetted at their start, by what it holds.
- **Test:** tests/installers/test_past_the_hooks.py::test_a_bun_that_runs_from_its_own_cache_is_judged_by_that
- **Cost:** Outside a project with a node_modules, any stopped package in that cache refuses a script.
- **Attempt to break it:** An independent tester ran valid scripts by Bun's path with a cache of its own, which worked. A
  `bunx` that has to download into such a cache is still refused.
