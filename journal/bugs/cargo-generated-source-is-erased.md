# cargo-generated-source-is-erased

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `cargo check` failed after `cargo build`, for a crate whose build script writes beside its sources.
- **Cause:** Any new file counted as an edit, and the crate was unpacked again without it.
- **Fix:** Added files are carried over, but for `build.rs`. See [the design](../valid-builds.md).
- **Test:** tests/cargo/test_unusual_work.py::test_what_a_build_script_generates_in_its_crate_stays
- **Cost:** A planted file stays too, though only the crate's own code can bring it into a build. A crate from a local registry is still
  unpacked afresh.
- **Attempt to break it:** An independent tester ran six builds of such a crate at once, which worked, and found cargo-install-builds-added-file.
