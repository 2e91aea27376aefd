# limits-large-lists-get-no-clear-refusal

- **Found by:** an independent tester
- **How it showed:** `keel log --from` with 2,001 targets showed a raw HTTP 400. Other commands gave no quick refusal of far longer lists.
- **Cause:** They do not check the length first.
- **Fix:** None yet. It is [open](../open/limits-large-lists-get-no-clear-refusal.md).
- **Test:** tests/known_bugs/test_remainders_limits.py::test_the_log_answers_a_long_list_or_names_its_limit, which is expected to fail
