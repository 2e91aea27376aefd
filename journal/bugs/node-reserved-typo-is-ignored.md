# node-reserved-typo-is-ignored

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** 4 of 4 misspelt prefixes were accepted and reserved nothing.
- **Cause:** Only the ecosystem was checked.
- **Fix:** `keel up` and topologies refuse a prefix that no name can have, and a saved one gives a warning. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_own_names.py::test_a_prefix_that_no_name_has_is_refused`
- **Cost:** None known.
- **Attempt to break it:** An independent tester gave the parser 17 spellings of prefixes in five ecosystems. Only `maven/com/acme/`, which no name starts with, was refused.
