# run-restored-store-is-trusted
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** a cache that CI restored to `pnpm store path` or `yarn cache dir` gave a revoked package, with exit 0.
- **Cause:** those commands named the vetted folder, whose record knows only what this agent has served.
- **Fix:** they and `bun pm cache` name the user's own folder, as `pip cache dir` does. What an install takes from a folder that was filled in another
  way is judged afterwards. See [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_vetted_caches.py::test_the_path_that_ci_restores_a_cache_to_is_not_the_vetted_one
- **Cost:** such a CI step no longer warms anything: cache `KEEL_HOME` instead.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
