# report-check-passes-archive-in-archive
- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A layer with a revoked sdist or npm tarball gave exit 0.
- **Cause:** Inner archives were named as skipped, and never opened.
- **Fix:** The archive is unpacked and searched as a folder. See [the design](../check-all-clears.md).
- **Test:** tests/ecosystems/test_layers.py::test_an_archive_has_the_packages_of_its_folder
- **Cost:** Archives that are no package are read twice, and written to the temporary folder. Not measured.
- **Attempt to break it:** An independent tester searched 24 odd archives (links, loops, long and deep paths, other compression) before and after the change, and
  four system folders. Nothing was written outside the scratch folder. Very deep folders crashed the check, and a link below a link was
  missed: both are fixed. Zstandard data without a suffix, such as Zarr's chunks, now gives exit 1.
