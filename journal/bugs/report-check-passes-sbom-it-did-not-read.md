# report-check-passes-sbom-it-did-not-read
- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Wrapped, XML and UTF-16 lists, and one without package URLs, gave exit 0.
- **Cause:** Unknown forms counted as other files, and entries without a URL as skipped even if all were so.
- **Fix:** Those forms are read, and a list with no package URL of keel's ecosystems is unread. See [the design](../check-all-clears.md).
- **Test:** tests/ecosystems/test_sbom.py::test_a_list_is_read_as_other_tools_save_it, and test_a_list_of_which_no_entry_is_judged_is_unread
- **Cost:** A list of system packages alone gives exit 1.
- **Attempt to break it:** An independent tester only read the change, and saw no fault.
