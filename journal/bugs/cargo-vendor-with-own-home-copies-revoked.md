# cargo-vendor-with-own-home-copies-revoked

- **Found by:** an independent tester of `keel run`.
- **How it showed:** `cargo vendor` by its path, with its own `CARGO_HOME`, copied a revoked crate and exited 0.
- **Cause:** Every hook for such a Cargo needed a compiler to start.
- **Fix:** That Cargo itself waits at the leased library. See [the design](../builds-that-escape.md).
- **Test:** tests/cargo/test_unusual_work.py::test_a_cargo_with_its_own_home_vendors_no_stopped_crate
- **Cost:** None known. A distribution's Cargo was not run.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
