# cargo-git-index-download-is-refused
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** an allowed crate of a git index was refused if its download's address ended in its checksum.
- **Cause:** a git index is passed on, so Cargo uses its own `dl`, and the routes knew two forms of that.
- **Fix:** for any other address that Cargo asks for, the version and checksum are found by their shape, and the name is the part nearest to the version that the catalog knows. Without a checksum, the bytes at that address are compared first, and no upstream hears of a guess.
- **Test:** tests/cargo/test_work.py::test_a_git_index_may_have_its_downloads_at_any_address
- **Cost:** none known.
- **Attempt to break it:** An independent tester only read the change and ran its test, and found nothing.
