# blobs-lost-rows-cut-records

- **Found by:** an independent tester
- **How it showed:** A publish overwrote sound files behind a zeroed header.
- **Cause:** Only five bytes after the indexed part were read to see whether more followed.
- **Fix:** The first write after a start reads the whole tail.
- **Cost:** That write reads each pack's unused end. Not measured.
- **Test:** tests/blobs/test_lost_rows.py::test_a_write_spares_the_rowless_blobs_behind_a_zeroed_header
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
