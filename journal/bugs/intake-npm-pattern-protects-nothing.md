# intake-npm-pattern-protects-nothing

- **Found by:** an independent tester
- **How it showed:** `--reserve 'npm/@acme-*/*'` was accepted and covered nothing.
- **Cause:** Only the last `*` was taken off, and `*` is a letter of old npm names.
- **Fix:** One parser, also for tokens' prefixes and sign-in rules, refuses any other `*`. A saved reservation or list of names with one covers all that starts like it, with a warning.
- **Cost:** None.
- **Test:** `tests/intake/test_own_names.py::test_a_star_that_is_not_last_is_refused_in_every_pattern`
- **Attempt to break:** An independent tester tried it, and it held.
