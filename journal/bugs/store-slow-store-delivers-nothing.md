# store-slow-store-delivers-nothing

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A file of 9 MiB from a store that sends 600 kB a second never arrived, and a backup failed.
- **Cause:** Nothing was sent until 8 MiB had been read, and the asker gave up first.
- **Fix:** Each MiB goes on once it has the hash that the manifest gives ([design](../stores-that-are-slow-or-odd.md)).
- **Test:** tests/origin/test_pace.py::test_the_first_chunk_goes_out_before_the_store_has_sent_the_third
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
