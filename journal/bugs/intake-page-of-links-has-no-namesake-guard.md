# intake-page-of-links-has-no-namesake-guard

- **Found by:** an independent tester
- **How it showed:** `pip install --find-links PAGE acme-lib` installed a stranger's 99.0.
- **Cause:** A page only lost its stopped files. None of its projects was compared.
- **Fix:** A page counts as an index for each project that it links to, and a page that fails keeps every upstream's project out. [Design](../whose-name-it-is.md).
- **Cost:** A page with a wheel of its own is refused beside an index that has the project. A dead page fails the command.
- **Test:** `tests/intake/test_confusion.py::test_a_page_of_links_keeps_a_strangers_higher_version_out`
- **Attempt to break:** An independent tester found `intake-odd-link-lifts-namesake-guard`, `intake-unread-page-of-links-counts-as-empty`.
