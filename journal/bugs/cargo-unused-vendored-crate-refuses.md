# cargo-unused-vendored-crate-refuses

- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** A build was refused for a revoked vendored crate that its lockfile does not have.
- **Cause:** Only `--locked` narrowed the vendored crates to the lockfile's.
- **Fix:** A settled lockfile does too. If Cargo resolves after all, the checkpoint judges the new one. See [the
  design](../valid-builds.md).
- **Test:** tests/cargo/test_unusual_work.py::test_a_stopped_vendored_crate_refuses_only_the_build_that_takes_it
- **Cost:** A Cargo before 1.75 meets no checkpoint. If a feature that is newly turned on brings in a stopped vendored crate, it is
  judged only when it has ended, and exits 3. Such a Cargo was not run.
- **Attempt to break it:** An independent tester had seven commands resolve again to a revoked crate, and all were refused. They found cargo-package-builds-revoked-vendored.
