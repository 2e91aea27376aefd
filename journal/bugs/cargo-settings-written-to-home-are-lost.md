# cargo-settings-written-to-home-are-lost

- **Found by:** an independent tester of `keel run`.
- **How it showed:** Cargo ignored the settings that a script had written to `$CARGO_HOME/config.toml`.
- **Cause:** They lay in one of keel's homes, and the shim gave Cargo another.
- **Fix:** They move to the user's home, or else Cargo keeps the script's. See [the design](../unused-stops-in-maven.md).
- **Test:** tests/cargo/test_unusual_work.py::test_cargo_reads_the_settings_that_a_script_writes_to_its_home
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
