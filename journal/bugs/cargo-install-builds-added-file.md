# cargo-install-builds-added-file

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** `cargo install` installed a file that had been added under `src/bin` of the cached crate.
- **Cause:** Added files were kept, but for `build.rs`. Cargo also finds libraries, programs and examples by their place.
- **Fix:** Those places are restored too. See [the design](../valid-builds.md).
- **Test:** tests/cargo/test_unusual_work.py::test_no_program_is_installed_from_a_file_added_to_the_cache
- **Cost:** What a build script writes in those places is erased.
- **Attempt to break it:** An independent tester made `src`, `src/bin` and `examples` of a cached crate links to folders
  with other programs. Only the crate's own was installed.
