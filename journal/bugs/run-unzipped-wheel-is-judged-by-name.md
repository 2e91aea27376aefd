# run-unzipped-wheel-is-judged-by-name

- **Found by:** a review of the specifications and the journal
- **The suspicion:** The files of a local wheel that is stopped by its digest run, if a command has laid them without an `INSTALLER`.
- **It did not repeat.** The test below was refused before any change too. Why was not traced.
- **Changed all the same:** Such a package is now matched with the wheels that this machine has opened, as installed ones are. A wheel that neither the catalog nor this machine has ever seen is tied to its files by nothing.
- **Test:** tests/installers/test_unzipped_wheels.py::test_the_files_of_a_local_wheel_are_found_by_a_stop_of_its_digest
