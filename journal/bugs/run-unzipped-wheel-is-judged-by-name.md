# run-unzipped-wheel-is-judged-by-name

- **Found by:** a review of the specifications and the journal
- **How it showed:** The files of a local wheel that was stopped by its digest ran, if a command had laid them without an `INSTALLER`.
- **Cause:** Only packages with that file were matched with the wheels that this machine has opened.
- **Fix:** All are. A wheel that neither the catalog nor this machine has ever seen is tied to its files by nothing.
- **Test:** tests/installers/test_unzipped_wheels.py::test_the_files_of_a_local_wheel_are_found_by_a_stop_of_its_digest
