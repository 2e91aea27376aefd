# intake-listing-misses-release-of-last-second

- **Found by:** an independent tester
- **How it showed:** A listing lacked a release that upstream had, if anybody had asked for the project in the second before, or a look was under way.
- **Cause:** A caller got the result of a look that began before it came.
- **Fix:** Callers share only a look that begins after they came. The next look is delayed to keep the limit ([design](../sharing-work-in-rounds.md)).
- **Cost:** A repeated listing waits up to a second.
- **Test:** tests/intake/test_rounds.py, and tests/cargo/test_other_registries.py::test_an_upstreams_index_answers_a_client_that_is_not_cargo
- **Attempt to break:** An independent tester tried it, and it held.
