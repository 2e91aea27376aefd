# intake-handed-back-project-loses-advisory

- **Found by:** an independent tester
- **How it showed:** A public release that a record named installed after its project had left a vendor's upstream.
- **Cause:** Sparing had deleted the range from the catalog.
- **Fix:** The range stays, and a change of source ends the sparing. [Design](../keeping-an-advisory-whole.md).
- **Cost:** Not measured.
- **Test:** `tests/intake/test_whole_advisories.py::test_a_project_that_moves_to_the_default_upstream_is_spared_no_more`
- **Attempt to break:** An independent tester found `intake-removed-malware-passes-for-own`.
