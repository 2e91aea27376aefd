# stop-table-drops-versions-column
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** with both a package URL and a column of versions, a revocation missed a listed version and a hold covered sound
  ones.
- **Cause:** the package URL won, and the other cells were not looked at.
- **Fix:** the versions narrow a URL that has none, or extend one that is among them. Any other disagreement is an error. See [the
  design](../reading-vendors-tables.md).
- **Test:** `tests/stops/test_lists.py`: the cases with `purl` of `test_each_form_gives_its_versions` and
  `test_what_is_ambiguous_is_named`.
- **Cost:** a URL without a version is rejected beside an empty cell of versions.
- **Attempt to break it:** An independent tester gave 28 lists to `keel revoke --dry-run`, in several encodings, with fixed versions, stray quotes and second headers. No fixed version was taken. Left open: a `#` inside a quoted cell of versions drops the rest of its line, and pins under a comment such as `# name,version` are refused.
