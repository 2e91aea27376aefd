# report-check-fails-on-zstandard-data

- **Found by:** an independent tester of the fixes to `keel check`
- **How it showed:** A sound project with Zarr's chunks gave exit 1.
- **Cause:** Without a decompressor, only its name could tell data from a layer.
- **Fix:** Zstandard is read like gzip. What cannot be decoded stays unread ([design](../check-all-clears.md)).
- **Test:** tests/ecosystems/test_layers.py::test_zstandard_is_told_by_what_is_in_it. It needs the new library, so it
  was not run on the old code.
- **Cost:** A new dependency, `pyzstd`.
- **Attempt to break it:** An independent tester checked data from `zstd` at four settings, and found
  [report-check-passes-pzstd-layer](report-check-passes-pzstd-layer.md). Data from `--long=31` is unread.
