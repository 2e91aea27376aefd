# store-minio-keeps-revoked-parts

- **Found by:** an independent tester of the operator's tools
- **How it showed:** On MinIO, 64 MiB of a revoked file stayed as the parts of a broken-off upload, with a clean status.
- **Cause:** Uploads were listed by the cluster's prefix, to which MinIO answers with none.
- **Fix:** They are listed with no prefix, and by the whole key of each erased blob that may have had parts
  ([design](../stores-that-are-slow-or-odd.md)).
- **Test:** tests/origin/test_listings.py::test_parts_are_erased_where_uploads_are_listed_by_their_whole_key. It has a
  stand-in for MinIO; the fix was not run on MinIO itself.
- **Cost:** One more request to erase a blob of over 8 MiB, or of unknown size.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
