# intake-comparison-admits-strangers-file

- **Found by:** an independent tester
- **How it showed:** An install of a team's file by its address was rightly refused, since the public registry had other bytes under that name. But the stranger's file was admitted for the comparison. After the team's index was added as advised, `keel fetch` delivered the stranger's wheel.
- **Fix:** See [Comparing without admitting](../comparing-without-admitting.md).
- **Test:** `tests/intake/test_foreign_files.py`
