# gateway-refuses-for-its-report

- **Found by:** an independent tester.
- **How it showed:** A valid download got 503 when the only mirror failed the gateway's report for 0.3 s.
- **Cause:** A worker gave up after asking each mirror three times, however little time that took.
- **Fix:** It goes on for the client's timeout of 30 s, as for any other request to a mirror, with the same growing pauses. A worker still has one report under way.
- **Cost:** While no mirror takes reports, a caller waits 30 s for its 503. Sending the file first would let `keel who` miss it (`gateway-loses-last-downloads`).
- **Test:** tests/gateway/test_gateway.py::test_a_download_outlasts_a_few_failures_of_its_report
- **Attempt to break:** An independent tester failed the reports for 2 s, and the download came. When they failed for 31 s, a download that began at 29 s got its 503 after 1 s, with the first one's timeout.
