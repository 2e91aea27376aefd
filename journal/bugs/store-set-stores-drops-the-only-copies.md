# store-set-stores-drops-the-only-copies

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** After two quick changes of stores, 36 of 40 files were unavailable.
- **Cause:** The guard asked only that one address stay.
- **Fix:** A store that was added later counts only once the leader calls it filled. See [Dropping a store](../the-operators-folder.md#dropping-a-store).
- **Test:** `tests/origin/test_operating.py::test_the_last_store_with_the_files_stays_until_another_has_them`
- **Cost:** A new file in the operator's folder. Dropping the last of the first stores takes a running leader of this release.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
  Another used an older folder, and three stores, and found [store-old-folder-drops-the-only-copies](store-old-folder-drops-the-only-copies.md).
