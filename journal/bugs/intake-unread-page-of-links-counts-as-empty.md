# intake-unread-page-of-links-counts-as-empty

- **Found by:** an independent tester
- **How it showed:** A page of links in JSON or UTF-16 was passed on empty, and pip took a stranger's version.
- **Cause:** Every page was read as HTML in UTF-8.
- **Fix:** A page is decoded by its stated charset, and the JSON form is read too.
- **Cost:** Not measured.
- **Test:** `tests/intake/test_confusion.py::test_a_link_counts_in_every_form_that_pip_reads`
- **Attempt to break:** An independent tester tried it, and it held.
