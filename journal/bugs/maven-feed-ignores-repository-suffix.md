# maven-feed-ignores-repository-suffix

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A record for `Maven:URL` held nothing.
- **Cause:** The whole text was taken for an unknown ecosystem.
- **Fix:** It is cut at the colon, in records and in an index's paths. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_records.py::test_an_ecosystem_may_name_its_repository`
- **Cost:** Such a record holds that name whichever repository it came from.
- **Attempt to break it:** An independent tester read the change, found no fault in it, and tried no further inputs.
