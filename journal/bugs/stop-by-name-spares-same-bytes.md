# stop-by-name-spares-same-bytes

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** 2 of 2 tarballs that were stopped by name alone installed under another name.
- **Cause:** Their digests were never learned.
- **Fix:** A tarball whose `package.json` names another release is noted as bundling it. Copies admitted earlier, and those of other ecosystems, remain a limit. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_records.py::test_a_copy_of_a_tarball_that_is_held_by_name_alone_is_refused`
- **Cost:** A fork that keeps the original's `package.json` is stopped with it.
- **Attempt to break it:** An independent tester fetched ten valid tarballs whose `package.json` has another or an invalid name or version. None was refused.
