# run-stop-misses-cached-copies
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** Yarn 3, Yarn 4 without its global cache, and pnpm 9 installed a revoked package from the vetted cache.
- **Cause:** keel gave those Yarns the cache folder of Yarn 1, where it looked only for that layout. pnpm 9 has its index among the store's files,
  which were spared.
- **Fix:** those Yarns use the project's cache, as they do without keel, and the preloaded script judges that. A stop erases every index of pnpm's
  store, and keeps only files that go by their hash. See [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_vetted_caches.py::test_yarn_without_its_global_cache_has_no_copy_that_a_stop_misses and
  test_a_stop_erases_an_index_among_the_files_of_pnpms_store. The suite has no Yarn 3 or pnpm 9, which only the first script ran
- **Cost:** after a stop pnpm 10 fetches its other packages from the agent again, as pnpm 12 did already.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
