# client-small-cache-cuts-large-downloads

- **Found by:** an independent tester of mirrors
- **How it showed:** With `cache-bytes` at 10 MB, 32 of 120 downloads were cut.
- **Cause:** Each chunk was read from the cache by name, after another download had evicted the file.
- **Fix:** A reader keeps the file open.
- **Test:** tests/client/test_odd_machines.py::test_a_large_file_that_is_evicted_while_it_is_read_comes_once
- **Cost:** A descriptor for each reader, and the evicted file's room until it ends.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
