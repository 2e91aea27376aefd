# report-check-passes-layer-it-skips
- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A layer over 256 MiB, or one compressed by Zstandard, gave exit 0.
- **Cause:** Both counted as skipped.
- **Fix:** A large archive is read. A Zstandard one is unread, which gives exit 1. See [the design](../check-all-clears.md).
- **Test:** tests/ecosystems/test_search.py::test_a_large_archive_is_read_whatever_it_is_called, and tests/ecosystems/test_by_content.py::test_an_archive_is_opened_or_else_unread
- **Cost:** Large backups in a folder are now read, and a `.tar.zst` gives exit 1. Not measured.
- **Attempt to break it:** An independent tester searched 24 odd archives (links, loops, long and deep paths, other compression) before and after the change, and
  four system folders. Nothing was written outside the scratch folder. Very deep folders crashed the check, and a link below a link was
  missed: both are fixed. Zstandard data without a suffix, such as Zarr's chunks, now gives exit 1.
