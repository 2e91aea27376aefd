# client-small-files-on-slow-link-are-refused

- **Found by:** a review of the journal
- **How it showed:** A fetch was refused as unavailable while its file was arriving at the mirror.
- **Cause:** A mirror sends nothing of a small file until it has all of it.
- **Fix:** None yet. It is [open](../open/client-small-files-on-slow-link-are-refused.md).
- **Test:** tests/known_bugs/test_remainders_limits.py::test_a_fetch_waits_while_a_small_file_is_arriving_at_its_mirror, which is expected to fail
