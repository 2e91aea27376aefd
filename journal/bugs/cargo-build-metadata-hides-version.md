# cargo-build-metadata-hides-version

- **Found by:** a trial of other registries' public bug reports and specifications.
- **How it showed:** A lockfile of `1.1.0+lib.8` was refused, and a new project got 1.0.0 with exit 0.
- **Cause:** A crate's file was named without its build metadata, so only the first such line was kept.
- **Fix:** A later line's file has the whole version in its name. Both remain one release, so a stop by name covers both. See [the
  design](../valid-builds.md).
- **Test:** tests/cargo/test_unusual_work.py::test_versions_that_differ_only_in_build_metadata_are_both_served
- **Cost:** Each download looks at the crate's listing, which the agent as a rule has; not measured.
- **Attempt to break it:** An independent tester built and installed each of two such versions and revoked each by digest with a warm cache. Only the revoked one was refused.
