# cargo-by-path-loses-own-settings

- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** A Cargo that a script started by its path outside the home folder built without the user's `rustflags`, with exit 0.
- **Cause:** Its `CARGO_HOME` was made without `config.toml` for a Cargo that finds that file by itself.
- **Fix:** Such a Cargo is refused at the checkpoint, with the file's name and the way out. See [the design](../valid-builds.md).
- **Test:** tests/cargo/test_unusual_work.py::test_a_cargo_by_its_path_never_builds_without_the_users_settings
- **Cost:** That build is refused, and not made to work. So is a Cargo that a test starts by its path in `/tmp`, if the user's settings have
  a list.
- **Attempt to break it:** An independent tester ran builds, installs and build scripts that call Cargo, with a list in the user's settings. None built without them. `cargo install NAME` by its path is refused if keel's home is outside the user's.
