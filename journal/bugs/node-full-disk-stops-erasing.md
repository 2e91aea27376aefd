# node-full-disk-stops-erasing

- **Found by:** an independent tester
- **How it showed:** On a full disk, a mirror kept the bytes of revocations that came over 5,000 tombstones after one of its files.
- **Cause:** The first batch raised each time, since the index could not drop the wiped row, and later batches were never reached.
- **Fix:** All batches are tried, and the error is raised at the end.
- **Test:** tests/node/test_guarded_blobs.py::test_an_erasure_that_fails_does_not_spare_later_ones
- **Cost:** None known.
