# policy-choice-beside-denied-licence-passes

- **Found by:** an independent tester
- **How it showed:** With the GPL denied, a package under `GPLv2+ and (MIT or BSD) and Public Domain` was delivered.
- **Cause:** `spdx` takes such a text for prose, and `_in_words` splits that at each "or" without regard to parentheses.
- **Fix:** None yet. It is [open](../open/policy-choice-beside-denied-licence-passes.md).
- **Test:** tests/known_bugs/test_remainders_stops.py::test_a_denied_licence_counts_beside_a_choice_of_others, which is expected to fail
