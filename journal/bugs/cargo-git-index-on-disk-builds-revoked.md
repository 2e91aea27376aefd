# cargo-git-index-on-disk-builds-revoked

- **Found by:** an independent tester of the clients and connectors.
- **How it showed:** With a git index whose downloads are `file:` addresses, `cargo install` and a first `cargo run` built a
  revoked crate.
- **Cause:** Such a download meets no proxy, and nothing looked at crates that the agent had not served.
- **Fix:** Cargo is vetted again once it has downloaded, with the unserved crates in its cache. See [the
  design](../builds-that-escape.md).
- **Test:** tests/installers/test_cargo_paths.py::test_no_path_brings_in_a_revoked_crate, path `shared_disk`.
- **Cost:** Each build is vetted twice. Not measured.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
