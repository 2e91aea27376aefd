# prune-after-import-deletes-newest-releases

- **Found by:** an independent tester
- **How it showed:** After `keel import` of a folder, `--keep 3` kept 1.7 to 1.9 and deleted 1.11.
- **Cause:** The order in which the import saved its files was taken for the order of publishing.
- **Fix:** Imported versions go by their source's dates. Where those are missing or seconds apart, they go by version. See [what pruning may take](../what-pruning-may-take.md).
- **Test:** tests/deleting/test_choosing.py::test_the_order_of_an_import_says_nothing
