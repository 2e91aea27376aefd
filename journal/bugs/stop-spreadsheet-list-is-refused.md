# stop-spreadsheet-list-is-refused
- **Found by:** a trial as a new user would make it.
- **How it showed:** line breaks in cells, Windows-1252, title rows and `sep=;` were rejected, and the title "September 2026" became a
  PyPI target.
- **Cause:** the table was read line by line, strictly as UTF-8, and lines above the header counted as targets.
- **Fix:** records come from the `csv` module, titles are passed over, and only targets need be UTF-8. See [the
  design](../reading-vendors-tables.md).
- **Test:** `tests/stops/test_lists.py::test_a_table_gives_its_targets_however_a_spreadsheet_saves_it`.
- **Cost:** a loose line such as `lib 1.0` above a header is now rejected as ambiguous.
- **Attempt to break it:** An independent tester gave 28 lists to `keel revoke --dry-run`, in several encodings, with fixed versions, stray quotes and second headers. No fixed version was taken. Left open: a `#` inside a quoted cell of versions drops the rest of its line, and pins under a comment such as `# name,version` are refused.
