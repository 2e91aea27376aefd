# cargo-run-changes-programs-arguments

- **Found by:** an independent tester of `keel run`.
- **How it showed:** `cargo run sync --offline` started the program without `--offline`.
- **Cause:** Every word before `--` was taken for Cargo's.
- **Fix:** Cargo's options end at the program's first word, also through an alias, and at a plug-in's name.
- **Test:** tests/cargo/test_unusual_work.py::test_a_program_and_a_plugin_get_their_own_arguments
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
