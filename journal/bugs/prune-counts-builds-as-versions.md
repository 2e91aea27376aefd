# prune-counts-builds-as-versions

- **Found by:** an independent tester
- **How it showed:** The builds of one Maven snapshot pushed out every release.
- **Cause:** Each build is a version in the catalog.
- **Fix:** Builds count as their version: also Python's local versions and Go's pseudo-versions. A snapshot takes no release's place. See [what pruning may take](../what-pruning-may-take.md).
- **Test:** tests/deleting/test_choosing.py::test_versions_count_as_their_users_count_them
- **Cost:** More versions stay.
