# cargo-package-list-is-refused

- **Found by:** an independent tester of the fixes to Cargo, Go, Maven and Gradle.
- **How it showed:** `cargo package --list` and `--help` were refused for a revoked vendored crate that the lockfile
  lacks.
- **Cause:** They counted as builds of the package.
- **Fix:** They no longer do.
- **Test:** tests/cargo/test_unusual_work.py::test_a_package_takes_no_stopped_crate_in_place_of_a_path
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
