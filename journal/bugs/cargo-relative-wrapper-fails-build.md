# cargo-relative-wrapper-fails-build

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** A Cargo that is started by its path fails with a relative path in CARGO_BUILD_RUSTC_WRAPPER. 0.3.0 did not
  have it.
- **Cause:** Keel's wrapper looked for it from each crate's folder. Cargo starts from its own working folder.
- **Fix:** The path is made absolute as Cargo does it. See [the design](../builds-that-escape.md).
- **Test:** tests/cargo/test_work.py::test_a_rustc_wrapper_may_have_a_relative_path.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change and ran the reproduction again, which passes.
