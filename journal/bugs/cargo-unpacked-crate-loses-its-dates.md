# cargo-unpacked-crate-loses-its-dates

- **How it showed:** An independent tester's crate runs `make` in its sources, as those with a C library do. It built without keel, and failed in two of three cold builds under it: `make` ran `aclocal-1.16`, which was not installed.
- **Cause:** Cargo gives each file the archive's date. [The agent](../cold-builds-of-cargo-and-gradle.md) gave it the time of writing, so `aclocal.m4` was older than `configure.ac`.
- **Fix:** A crate with a makefile is left to Cargo. Setting the dates would cost a call for each file of every crate. Cargo itself rebuilt nothing for the new dates.
- **Test:** tests/cargo/test_filling.py

## Again in 0.6.0

- **Found by:** an independent tester.
- **How it showed:** A build script that compares two files' dates failed on a fresh machine.
- **Cause:** The agent unpacked crates without their dates.
- **Fix:** It sets the dates that Cargo sets, so crates with a makefile need no exception. The comparison with Cargo's own tree showed that it gives the generated files a fixed date.
- **Test:** tests/cargo/test_filling.py::test_each_file_gets_its_date_in_the_archive
- **Cost:** One more call for each unpacked file.
