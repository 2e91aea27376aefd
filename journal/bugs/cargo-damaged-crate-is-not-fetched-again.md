# cargo-damaged-crate-is-not-fetched-again

- **Found by:** an independent tester.
- **How it showed:** A `.crate` in keel's cache that was overwritten with another archive, or cut with its date kept, failed the next build with exit 5.
- **Cause:** Only gzip's own check was made, and only of an archive with a newer date.
- **Fix:** The time of the last change counts, and the checksum in Cargo's copy of the index.
- **Test:** tests/cargo/test_damaged_crates.py::test_so_is_one_that_is_overwritten
- **Cost:** An agent hashes some of the crates that it has unpacked itself, once.
