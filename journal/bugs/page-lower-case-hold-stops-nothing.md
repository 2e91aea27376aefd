# page-lower-case-hold-stops-nothing

- **Found by:** an independent tester
- **How it showed:** The page called a hold of a Go module's lower-case URL done, and the module still downloaded.
- **Cause:** The hold was saved by name for a module that does not exist.
- **Fix:** The search opens the catalog's spelling first. A hold of the other spelling is still saved, since it may be a different package, but is not called done, and names what it leaves out.
- **Cost:** Not measured.
- **Test:** tests/images/test_page_references.py::test_a_modules_url_in_lower_case_leads_to_the_module
- **Attempt to break:** An independent tester tried it, and it held.
