# cargo-script-sets-home-and-wrapper

- **Found by:** an independent tester of the fixes to the builds.
- **How it showed:** A script that set `CARGO_HOME` and `RUSTC_WRAPPER`, as for sccache, and started Cargo by its path ran a revoked crate.
- **Cause:** Those two variables held both of keel's hooks.
- **Fix:** A third hook in `CARGO_BUILD_RUSTC_WORKSPACE_WRAPPER`. A command that replaces that too, as `cargo clippy` does, still has none.
  See [the design](../builds-that-escape.md).
- **Test:** tests/cargo/test_work.py::test_a_cargo_with_its_own_home_is_vetted, and ::test_a_wrapper_for_workspace_members_is_never_dropped
  for the user's own wrapper.
- **Cost:** Workspace members are compiled again once, since Cargo counts that wrapper's path in their hashes. `build.rustc-workspace-wrapper`
  behind a script's own sccache is refused. Time was not measured.
- **Attempt to break it:** An independent tester found that `cargo run` is refused behind sccache 0.4.0-pre.6 too. The gap that is named above is
  real: `cargo clippy`, started by its path with both variables, ran a revoked crate's build script and exited 0, as in 0.3.0.
