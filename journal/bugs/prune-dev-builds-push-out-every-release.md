# prune-dev-builds-push-out-every-release

- **Found by:** an independent tester
- **How it showed:** After three development builds, `--keep 3` deleted a Python project's only release.
- **Cause:** Only npm's implied `latest` was spared.
- **Fix:** In every ecosystem, what a plain install takes is spared unless `--keep` is 0. See [what pruning may take](../what-pruning-may-take.md).
- **Test:** tests/deleting/test_choosing.py::test_versions_count_as_their_users_count_them
