# intake-cut-page-holds-after-restart

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** After a restart, the releases that a cut page lacked were held as removed.
- **Cause:** That the upstream closes its pages was kept in memory.
- **Fix:** The catalog notes it. [Design](../what-intake-cannot-assume.md).
- **Test:** tests/intake/test_restarts.py::test_a_cut_page_removes_nothing
- **Cost:** An index that stops closing its pages gets a warning in place of holds, until its address changes.
- **Attempt to break it:** An independent tester only read the change and its test, and found nothing.
