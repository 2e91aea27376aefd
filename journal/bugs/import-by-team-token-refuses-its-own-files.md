# import-by-team-token-refuses-its-own-files

- **Found by:** an independent tester
- **How it showed:** A team's own files were all left out, with "lacks the scope admin".
- **Cause:** `_permitted_date` probes with the first file, gets the same objection with and without a date, and concludes that the token may date files.
- **Fix:** None yet. It is [open](../open/import-by-team-token-refuses-its-own-files.md).
- **Test:** tests/known_bugs/test_remainders_upstreams.py::test_a_file_outside_a_tokens_prefixes_costs_an_import_no_other, which is expected to fail
