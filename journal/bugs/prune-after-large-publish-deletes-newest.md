# prune-after-large-publish-deletes-newest

- **Found by:** an independent tester
- **How it showed:** After one publish of thousands of versions, `--keep 10` kept 9.x and deleted 12.x.
- **Cause:** It is saved in parts, by file name, and each part counted as a later publish.
- **Fix:** The log's line says that it is a part, and the parts' versions go by number. See [what pruning may take](../what-pruning-may-take.md).
- **Test:** tests/deleting/test_prune.py::test_the_parts_of_a_large_publish_are_not_separate_publishes
- **Cost:** Those lines of `keel log` have a detail.
