# cargo-damaged-crate-stays

- **How it showed:** With a cut `.crate` in keel's cache, every build failed to unpack it. If it was unpacked already, one build was refused as unlisted, and the whole cache started anew.
- **Cause:** Cargo takes any cached archive that is not empty, and checks none again.
- **Fix:** Before a Cargo starts, each archive that has changed since it was unpacked, or never was, must pass gzip's own check, or it is removed. That costs two `stat` calls for each cached crate. A new agent also compares the last written ones with what was served.
- **Test:** tests/cargo/test_damaged_crates.py
