# intake-stranger-adopts-open-index-name

- **Found by:** an independent tester
- **How it showed:** A stranger who uploaded the team's file beside a 99.0 got the team's admitted project.
- **Cause:** Dates of upload were taken to show who had copied whom.
- **Fix:** A project moves only when `upstream-names` leaves it out. [Design](../whose-name-it-is.md).
- **Cost:** A vendor's old copies no longer move by themselves.
- **Test:** `tests/intake/test_vendors.py::test_a_stranger_gets_no_name_by_copying_its_files`
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
