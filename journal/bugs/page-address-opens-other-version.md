# page-address-opens-other-version

- **Found by:** an independent tester
- **How it showed:** The address of a held plain file opened its allowed namesake in another version.
- **Cause:** Only the last part of the address was searched for.
- **Fix:** An address below `/generic/` is read as the registry reads it: project, version and file.
- **Cost:** None known.
- **Test:** tests/images/test_page_references.py::test_a_plain_files_address_opens_its_own_project_and_version
