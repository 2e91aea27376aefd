# golang-check-passes-modules-in-layer
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A layer with a revoked module in a module cache or in `vendor` gave exit 0.
- **Cause:** Go's reader of archives knew only module zips.
- **Fix:** The archive is unpacked and searched as a folder. See [the design](../check-all-clears.md).
- **Test:** tests/ecosystems/test_layers.py::test_an_archive_has_the_packages_of_its_folder
- **Cost:** Archives that are no package are read twice, and written to the temporary folder. Not measured.
- **Attempt to break it:** An independent tester searched 24 odd archives (links, loops, long and deep paths, other compression) before and after the change, and
  four system folders. Nothing was written outside the scratch folder. Very deep folders crashed the check, and a link below a link was
  missed: both are fixed. Zstandard data without a suffix, such as Zarr's chunks, now gives exit 1.
