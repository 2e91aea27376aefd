# cargo-package-builds-revoked-vendored

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** `cargo package` ran the build script of a revoked vendored crate, and exited 0.
- **Cause:** Vendored crates were judged only if the project's lockfile had them. A package is resolved anew, with the registry's crate in place of a path.
- **Fix:** A `cargo package` or `cargo publish` that builds has all local crates judged. See [the design](../valid-builds.md).
- **Test:** tests/cargo/test_unusual_work.py::test_a_package_takes_no_stopped_crate_in_place_of_a_path (its first form, with a patch, and the tester's script were seen to fail)
- **Cost:** Any stopped crate in the vendored folder refuses those two commands.
- **Attempt to break it:** An independent tester packaged by an alias, by Cargo's path and with its own home, from a
  vendored folder and from a warm cache. The revoked build script never ran. They found
  [cargo-package-list-is-refused](cargo-package-list-is-refused.md). With its own home, a stopped crate in that home's
  cache also refuses a package that does not need it.
