# cargo-own-rustc-loses-its-log

- **Found by:** an independent tester of the fixes.
- **How it showed:** A rustc that a script started with `RUSTC_LOG` showed none of its 367 lines.
- **Cause:** Its log's file was keel's hook.
- **Fix:** The leased library has taken its place. See [the design](../builds-that-escape.md).
- **Test:** tests/cargo/test_unusual_work.py::test_a_compiler_that_a_script_starts_shows_its_log
- **Cost:** Clippy with its own home and wrapper is not seen if the script also replaces `LD_LIBRARY_PATH`, or on musl.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
