# run-build-edit-is-sealed-into-uv-cache
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** a file that one project's build patched with `shutil.copy2` was installed, patched, in the next project.
- **Cause:** before sealing the cache that uv links from, edits were told by their date alone.
- **Fix:** if anything was built, each new wheel's files must also match its RECORD. See [the design](../what-the-vetted-folder-holds.md).
- **Test:** tests/installers/test_uv_links.py::test_a_file_that_a_build_patches_and_dates_back_is_not_sealed
- **Cost:** a SHA-256 of the new wheels after a large install that has built something; not measured. A wheel whose own RECORD is wrong is fetched
  again next time.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
