# report-check-passes-pzstd-layer

- **Found by:** an independent tester of the fixes to `keel check`.
- **How it showed:** A layer with a revoked package gave exit 0 if `pzstd` had compressed it.
- **Cause:** `pzstd` starts with a skippable frame, which has another magic number.
- **Fix:** That number counts as Zstandard too.
- **Test:** tests/ecosystems/test_layers.py::test_zstandard_is_told_by_what_is_in_it
- **Cost:** none known.
- **Attempt to break it:** An independent tester tried two other skippable frames, and found
  [report-check-passes-other-skippable-frame](report-check-passes-other-skippable-frame.md).
