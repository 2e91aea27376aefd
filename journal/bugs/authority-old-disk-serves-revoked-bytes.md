# authority-old-disk-serves-revoked-bytes

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** After a power cut, a replica on an older disk sent revoked bytes to a node that named the revocation's version.
- **Cause:** A recovering replica ignored that its asker was ahead of it.
- **Fix:** Until it serves, it answers 503 to such an asker, for single blobs and for batches.
- **Test:** `tests/authority/test_old_disk.py::test_it_gives_no_bytes_to_an_asker_that_is_ahead_of_it`
- **Cost:** A file that only a recovering replica has waits until that has the asker's version.
- **Attempt to break it:** An independent tester ran its script again, which passed, and read the change. A request that names no version is not held back by it.
