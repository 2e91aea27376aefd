# blobs-rebuild-erases-sound-file

- **Found by:** an independent tester
- **How it showed:** A rebuild of the index overwrote an undamaged file whose last bytes look like a record.
- **Cause:** It took those for a record that a flipped length had jumped over, and wiped the rest. Only the catalog can tell the two readings apart, and the store does not have it.
- **Fix:** A replica keeps both: the longer reading is copied to the end of the pack, so that they do not overlap, and the collector erases whichever the catalog does not name.
- **Cost:** After a real flip, the copy has its neighbours' bytes until it is collected, within two hours, even if one of them is revoked meanwhile. It is never served.
- **Test:** tests/blobs/test_lost_rows.py::test_a_rebuild_keeps_a_blob_that_ends_like_a_record
- **Attempt to break:** An independent tester only read it.
