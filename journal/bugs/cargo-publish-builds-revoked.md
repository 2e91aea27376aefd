# cargo-publish-builds-revoked

- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `keel run -- cargo publish` ran a revoked crate's build script, and exited 0.
- **Cause:** The whole command had the user's own network and cache, for the sake of its upload.
- **Fix:** A vetted dry run builds the package, and the upload then builds nothing. See [the design](../builds-that-escape.md).
- **Test:** tests/cargo/test_work.py::test_a_publish_builds_no_stopped_crate.
- **Cost:** The package is made twice, and Cargo warns of the dry run. Its dependencies must be in the catalog.
- **Attempt to break it:** An independent tester published to a team's registry by name and by path, also a namesake of a public
  crate. All worked.
