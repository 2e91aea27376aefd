# cargo-clippy-with-own-home-runs-revoked

- **Found by:** an independent tester of the fixes to the builds.
- **How it showed:** `cargo clippy`, started by its path in a script that set `CARGO_HOME` and `RUSTC_WRAPPER`, ran a revoked crate's build
  script and exited 0.
- **Cause:** The script replaced two hooks, and clippy the third.
- **Fix:** The compiler opens `RUSTC_LOG_OUTPUT_TARGET` as it starts, which now names a leased file. When it is asked for its version, the
  Cargo above it is vetted. See [the design](../builds-that-escape.md).
- **Test:** tests/cargo/test_unusual_work.py::test_a_cargo_without_any_of_keels_wrappers_is_vetted
- **Cost:** A compiler outside keel's wrappers waits for the agent as it starts; not measured. If a script sets `RUSTC_LOG` for one, that
  log is lost. Only Rust 1.96 was tried: an older compiler that lacks the variable has no such hook.
- **Attempt to break it:** An independent tester ran eight such builds at once, and all were refused; valid ones whose build script asks rustc worked. A rustc that a script starts itself with `RUSTC_LOG` now loses its log ([open](../valid-builds.md)).
