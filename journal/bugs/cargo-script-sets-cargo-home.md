# cargo-script-sets-cargo-home

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** A script with its own `CARGO_HOME` and Cargo first on PATH built and ran a revoked crate from that cache.
- **Cause:** The checkpoint was a link in keel's `CARGO_HOME`, and nowhere else.
- **Fix:** A rustc wrapper has the agent judge the lockfile and that cache. It calls the user's own wrapper. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_cargo_paths.py::test_no_path_brings_in_a_revoked_crate, path `by_path_own_home`.
- **Cost:** A Cargo that is started by its path asks rustc and the agent each time; not measured. Without a settled lockfile, any
  stopped crate in its own cache refuses it.
- **Attempt to break it:** An independent tester tried other wrappers and a Cargo below another, and found
  cargo-own-wrapper-builds-revoked and cargo-relative-wrapper-fails-build. A script that sets `RUSTC_WRAPPER` too still builds the
  revoked crate.
