# authority-unwritable-lasting-marker-is-silent

- **Found by:** an independent tester
- **How it showed:** If the folder of a single replica's lasting marker was full, nothing warned, and an older disk went unnoticed.
- **Cause:** The fix of `authority-lone-replica-old-disk-undoes-revocation` reported only errors at the start, when it does not write.
- **Fix:** `keel status` warns for as long as the last write has failed.
- **Cost:** None known; not measured.
- **Test:** `tests/consensus/test_store.py::test_a_lasting_marker_that_cannot_be_written_is_reported_while_that_lasts`
- **Attempt to break:** None yet.
