# import-by-team-token-refuses-its-own-files

- **Found by:** an independent tester
- **How it showed:** If a folder's first file was outside a token's prefixes, none of the team's own files were imported. It came with the fix that keeps an import's dates.
- **Cause:** The probe for whether the token may date files took that file's objection for a yes.
- **Fix:** Only a probe that shows something is remembered.
- **Test:** tests/intake/test_import_dates.py::test_a_file_outside_a_tokens_prefixes_costs_its_own_files_nothing
- **Cost:** None known.
