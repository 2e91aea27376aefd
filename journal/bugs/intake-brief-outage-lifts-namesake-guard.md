# intake-brief-outage-lifts-namesake-guard

- **Found by:** an independent tester
- **How it showed:** After 11 s of 503 upstream, pip took a stranger's 1.0 for the team's 2.0.
- **Cause:** keel's own failure came before the comparison, and only a comparison's failure was remembered.
- **Fix:** An index counts as refused until its comparison has succeeded. [Design](../whose-name-it-is.md).
- **Cost:** Not measured.
- **Test:** `tests/intake/test_confusion.py::test_an_index_that_was_not_compared_during_an_outage_is_not_passed_over`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
