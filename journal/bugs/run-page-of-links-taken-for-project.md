# run-page-of-links-taken-for-project

- **Found by:** an independent tester
- **How it showed:** With `-f HOST/tools/` and a published project `tools`, pip took a stranger's lower version.
- **Cause:** The host was never asked about a name that is published here.
- **Fix:** The host is asked whenever no setting names an index above that address.
- **Cost:** One request for such a listing.
- **Test:** `tests/intake/test_confusion.py::test_a_page_in_a_folder_with_the_name_of_a_published_project_is_read`
- **Attempt to break:** An independent tester tried it, and it held.
