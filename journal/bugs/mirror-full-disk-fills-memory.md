# mirror-full-disk-fills-memory

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Eight slow installs of 100 MB grew a mirror with a full disk by 793 MB.
- **Cause:** Every miss was pulled at once, and waited in memory for its reader.
- **Fix:** An answer asks for a window of misses, and for the next once that is sent. The growth is now 199 MB. See [mirrors that keep serving](../mirrors-that-keep-serving.md).
- **Test:** tests/mirror/test_slow_misses.py::test_misses_that_cannot_be_stored_are_fetched_at_the_readers_pace
- **Cost:** A round trip for each 32 MB of misses, and on a full disk for each 128 KiB; not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
