# stop-feed-swallows-invalid-version

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Records with `*`, `>= 0` or two versions in one text stopped nothing, with no alert.
- **Cause:** Any printable text passed for a version.
- **Fix:** One that is not exact raises an alert, and is still held as spelled. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_records.py::test_a_version_that_is_none_is_a_flaw`
- **Cost:** Old releases with odd versions raise that alert too.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
