# intake-other-bytes-free-removed-file

- **Found by:** an independent tester of the clients
- **How it showed:** A removed version was published again with other bytes, and the removed bytes installed again.
- **Cause:** A return was judged by names.
- **Fix:** It is judged by a hash, or else by a download. [Design](../absence-and-takedowns.md).
- **Test:** `tests/intake/test_takedowns.py::test_other_bytes_under_a_removed_name_do_not_free_the_removed_ones`
- **Cost:** A file without a hash is downloaded when it returns, and every ten minutes while it differs.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
