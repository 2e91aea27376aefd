# intake-reexported-feed-delays-new-records

- **Found by:** an independent tester
- **How it showed:** Beside 8,000 re-dated records, a new malware record held nothing after 100 s.
- **Cause:** A reading went on for as long as any record arrived, and nothing was applied before its end.
- **Fix:** A reading ends after 8 s, and new ids pass the backlog. [Design](../keeping-an-advisory-whole.md).
- **Cost:** Not measured.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_new_record_waits_for_none_that_were_only_exported_again`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
