# page-lower-case-go-url-is-all-clear

- **Found by:** an independent tester
- **How it showed:** The lower-case package URL of a revoked Go module had "no revocation or hold", on the page and in `keel review`.
- **Cause:** Nothing tried another case.
- **Fix:** For a project without files, the search, the page and `keel review` name the catalog's other spellings with their states. They are found letter by letter in the index of names.
- **Cost:** Two lookups for each letter of such a name. Not measured.
- **Test:** tests/images/test_page_references.py::test_a_modules_url_in_lower_case_leads_to_the_module
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
