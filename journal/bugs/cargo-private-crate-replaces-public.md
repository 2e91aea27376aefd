# cargo-private-crate-replaces-public
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** a dependency on crates.io's `config` was built from the team's crate of that name, with exit 0, and
  Cargo.lock got the team's checksum as crates.io's.
- **Cause:** named upstreams come before the default one at every address, but in Cargo each registry has its own names.
- **Fix:** a named upstream's crate is refused at crates.io and at the default upstream, unless its hash is locked. See [the
  design](../vouching-for-namesakes.md).
- **Test:** tests/cargo/test_other_registries.py::test_a_named_upstreams_crate_is_served_in_its_name_alone
- **Cost:** the catalog has one project for each name, so such a build is refused, where plain Cargo builds it.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.
