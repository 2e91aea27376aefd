# authority-joint-holds-name-early-version

- **Found by:** an independent tester of the core
- **How it showed:** Of two holds of 9,000 files at once, one named a version in which 1,000 were still allowed.
- **Cause:** They shared a sweep, and each kept the last version that it had changed itself.
- **Fix:** A write names the version in which its sweeps ended. See [Writes that take long](../long-writes.md).
- **Test:** `tests/authority/test_long_writes.py::test_holds_that_share_a_sweep_both_name_its_last_version`
- **Cost:** Such a write reads back a delta or a few. Not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
