# who-same-host-name-hides-unreported-fetch

- **Found by:** an independent tester
- **How it showed:** Of two machines called `ubuntu`, one installed a package and one fetched it. The answer was complete, without the second.
- **Cause:** `_unreported` joins downloads and reports by the machine's name alone.
- **Fix:** A report accounts for a download only if it has the same token too. A machine that downloads with one token and reports with another is now a gap. Machines that share both a name and a token still count as one.
- **Test:** tests/installers/test_reported_machines.py::test_a_download_is_a_gap_although_another_machine_of_that_name_has_reported
- **Status:** Only narrowed. [Still open](../open/who-same-host-name-hides-unreported-fetch.md): machines that share a name and a token.
