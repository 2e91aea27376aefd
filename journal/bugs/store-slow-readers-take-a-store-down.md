# store-slow-readers-take-a-store-down

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Beside 300 slow readers a replica took 2,452 MB, and called a healthy store down.
- **Cause:** Each reader held 8 MiB and one of a store's 256 connections, so the probe found none.
- **Fix:** A reader holds one chunk, and connections have no limit of their own
  ([design](../stores-that-are-slow-or-odd.md)). The same case now takes 748 MB.
- **Test:** tests/origin/test_pace.py::test_stalled_readers_take_neither_a_store_nor_much_memory
- **Cost:** One connection to a store for each reader, without a limit.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
