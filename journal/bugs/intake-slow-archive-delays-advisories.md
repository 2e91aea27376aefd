# intake-slow-archive-delays-advisories

- **Found by:** an independent tester of the fixes to intake
- **How it showed:** With one row of a feed's index lacking its record, and a slow `all.zip`, 2 of 2 later records held nothing after 15 s. 0.3.0 did not have this bug.
- **Cause:** `Feed._by_index` waited for the whole archive before it passed on any record.
- **Fix:** After the first reading, the download runs beside the readings. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_records.py::test_records_hold_while_an_archive_is_on_its_way_for_another`
- **Cost:** A record that only the archive has can hold one reading later.
- **Attempt to break it:** An independent tester read the change and ran the bug's script, which passed. No other input was tried.
