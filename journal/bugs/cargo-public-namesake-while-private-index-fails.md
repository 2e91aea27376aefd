# cargo-public-namesake-while-private-index-fails
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** while the team's index answered 503, a dependency with `registry = "team"` built and ran a stranger's crate.
- **Cause:** only an index that a pattern called pinned had to answer, and no pattern knew Cargo's.
- **Fix:** every index has to answer, unless it was seen to agree. See [the design](../vouching-for-namesakes.md).
- **Test:** tests/cargo/test_other_registries.py::test_a_registry_that_fails_gives_no_public_crate
- **Cost:** An index that is no upstream must be up for a machine's first install of each project.
- **Attempt to break it:** an independent tester only read the change to the agent, and found nothing that bears on this bug.
