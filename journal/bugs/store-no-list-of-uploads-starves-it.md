# store-no-list-of-uploads-starves-it

- **Found by:** a trial of other registries' public bug reports and specifications
- **How it showed:** A store that answers 501 for its unfinished uploads had 124 of 600 files, and was said to refuse
  writes.
- **Cause:** That listing ended each audit, and its failure counted as a refused write.
- **Fix:** 501 means that there is nothing to tidy. The request now belongs to erasing, whose failures stop no copying
  ([design](../stores-that-are-slow-or-odd.md)).
- **Test:** tests/origin/test_listings.py::test_a_store_that_cannot_list_uploads_is_filled_and_erased
- **Cost:** Such a store needs a lifecycle rule for broken-off uploads. The manual says so.
- **Attempt to break it:** An independent tester had a store answer 403 and 405 to the listing of uploads. It was still
  filled, revoked objects were erased, and the status warned.
