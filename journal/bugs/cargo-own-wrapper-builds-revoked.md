# cargo-own-wrapper-builds-revoked

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** A Cargo with its own CARGO_HOME runs a revoked crate if the machine has RUSTC_WRAPPER, or if a program of
  `cargo run` starts it.
- **Cause:** `RUSTC_WRAPPER` counts before keel's wrapper, and the shim took that wrapper away from Cargo and so from its
  children.
- **Fix:** Keel's wrapper also takes the place of `RUSTC_WRAPPER` where that is set, and the shim leaves it in place. It calls the
  user's own. See [the design](../builds-that-escape.md).
- **Test:** tests/cargo/test_work.py::test_a_cargo_with_its_own_home_is_vetted.
- **Cost:** Every Cargo asks rustc and the agent once more, and starts a shell for each rustc; not measured. A build script that
  looks for sccache in `RUSTC_WRAPPER` no longer finds it there.
- **Attempt to break it:** An independent tester tried sccache 0.4.0-pre.6, an empty `RUSTC_WRAPPER`, and `CARGO_BUILD_RUSTC_WRAPPER` from a
  subfolder, set in a script with its own home. Each built while the crate was allowed, and was refused once it was revoked.
