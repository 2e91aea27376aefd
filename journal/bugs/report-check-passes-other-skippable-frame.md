# report-check-passes-other-skippable-frame

- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** A Zstandard layer with a revoked package gave exit 0 if it started with another skippable frame
  than pzstd's.
- **Cause:** One of sixteen magic numbers was known.
- **Fix:** All count.
- **Test:** tests/ecosystems/test_layers.py::test_zstandard_is_told_by_what_is_in_it
- **Cost:** Other data that starts with such a frame, as LZ4's may, is unread.
- **Attempt to break it:** An independent tester tried two such frames in a row, with three of the magic numbers. Each gave exit 3.
