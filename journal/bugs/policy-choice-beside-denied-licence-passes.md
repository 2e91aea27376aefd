# policy-choice-beside-denied-licence-passes

- **Found by:** an independent tester
- **How it showed:** With the GPL denied, a package under `GPLv2+ and (MIT or BSD) and Public Domain` was delivered.
- **Cause:** `spdx` takes such a text for prose, and `_in_words` splits that at each "or" without regard to parentheses.
- **Fix:** A choice reaches no further than its clause or its parentheses, and a Creative Commons licence no longer hides the one before it. A sentence that can be read in two ways may now be refused.
- **Test:** tests/policy/test_facts.py::test_a_licence_is_denied_however_it_is_stated
