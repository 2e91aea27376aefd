# stop-table-drops-marked-version-after-note
- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** `keel revoke --from` exited 0 and stopped only 1.0.1 for the cells `1.0.1 #1, =1.0.3` and `1.0.1 #1 and v1.0.3`.
- **Cause:** only a bare version after a `#` was taken as a sign that the cell goes on.
- **Fix:** any dotted number, package URL or digest after a `#` rejects the row. See [the design](../reading-vendors-tables.md).
- **Test:** `tests/stops/test_lists.py::test_what_is_ambiguous_is_named`.
- **Cost:** a true comment with such a number, in a cell that keel reads, must be deleted.
- **Attempt to break it:** An independent tester tried six more cells. `#1, ==1.0.3` is rejected. A number without a
  dot, as in `#1 or 2` or `#a, ^2`, still counts as a comment.
