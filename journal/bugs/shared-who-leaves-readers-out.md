# shared-who-leaves-readers-out

- **Found by:** a reading of the manual, which admitted it
- **How it showed:** `keel who` said `complete`, and named only the machine that had filled the shared cache.
- **Cause:** A reader asks a mirror for proofs alone, and those are not recorded.
- **Fix:** It names what it took in a request of its own, before it releases the files. Marking the request for proofs would have been free, but a machine that has the facts sends none. A reader that reaches no mirror still installs, and leaves no record, as with bytes from third parties. Mirrors of 0.5.0 ignore the field.
- **Cost:** One more round trip for an install that takes files from a shared cache, and none for any other.
- **Test:** `tests/client/test_shared_cache.py::test_keel_who_names_the_machines_that_read_it`, which failed before
- **Attempt to break:** None yet.
