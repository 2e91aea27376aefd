# who-same-host-name-hides-unreported-fetch

- **Found by:** an independent tester
- **How it showed:** Of two machines called `ubuntu`, one installed a package and one fetched it. The answer was complete, without the second.
- **Cause:** `_unreported` joins downloads and reports by the machine's name alone.
- **Fix:** None yet. It is [open](../open/who-same-host-name-hides-unreported-fetch.md).
- **Test:** tests/known_bugs/test_remainders_reports.py::test_a_download_is_a_gap_although_another_machine_of_that_name_has_reported, which is expected to fail
