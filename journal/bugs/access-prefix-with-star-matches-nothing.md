# access-prefix-with-star-matches-nothing

- **Found by:** an independent tester
- **How it showed:** A token with the prefix `npm/@acme/*` could revoke nothing.
- **Cause:** The `*` was kept as a letter of the prefix.
- **Fix:** Prefixes go through [the one parser of patterns](intake-npm-pattern-protects-nothing.md).
- **Cost:** None known; not measured.
- **Test:** tests/intake/test_own_names.py::test_a_star_that_is_not_last_is_refused_in_every_pattern
- **Attempt to break:** An independent tester found `access-last-star-is-called-misplaced`.
