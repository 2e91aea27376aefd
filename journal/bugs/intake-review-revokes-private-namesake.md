# intake-review-revokes-private-namesake

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A record about a stranger's package held the team's own, and `keel review --revoke` erased it.
- **Cause:** Advisories treated every upstream's projects as public.
- **Fix:** Ranges without an end spare a private named upstream, with an alert, and a review revokes nothing that came from a named one. A record that comes before the project still holds it until a person overrules it. [Design](../others-names-and-records.md).
- **Test:** `tests/intake/test_records.py::test_a_record_about_a_public_namesake_destroys_no_private_package`
- **Cost:** Malware in a private index that a feed names only by an open range gets an alert and no hold. A review's findings have one more field.
- **Attempt to break it:** An independent tester removed a named upstream, and had a caching proxy answer 404 and 503. Each spared real malware: intake-removed-upstream-frees-malware, intake-proxy-outage-frees-malware, intake-silent-proxy-delays-advisory.
