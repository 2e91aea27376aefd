# stop-table-is-cut-at-hash-sign
- **Found by:** a trial as a new user would make it.
- **How it showed:** a row that started with the ticket `#102` was dropped, and a header that started with `#` got the fixed version
  revoked, both with exit 0.
- **Cause:** comments were cut from each line before it was read as CSV.
- **Fix:** the header is found first, and rows are read as CSV records. A `#` that may start a cell is an error. See [the
  design](../reading-vendors-tables.md).
- **Test:** `tests/stops/test_lists.py`: `test_each_form_gives_its_versions`, `test_what_is_ambiguous_is_named` and the seeded
  `test_a_table_gives_its_targets_however_a_spreadsheet_saves_it`.
- **Cost:** a commented-out row is rejected if the first column is free text.
- **Attempt to break it:** An independent tester gave 28 lists to `keel revoke --dry-run`, in several encodings, with fixed versions, stray quotes and second headers. No fixed version was taken. Left open: a `#` inside a quoted cell of versions drops the rest of its line, and pins under a comment such as `# name,version` are refused.
