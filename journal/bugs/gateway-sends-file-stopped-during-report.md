# gateway-sends-file-stopped-during-report

- **Found by:** a review of the code
- **How it showed:** A file was revoked while the gateway waited for a mirror to take the record of its download. The gateway knew of the revocation, and sent the file.
- **Cause:** After the wait it checked only that a beat was fresh. It knew a file only by its response's headers, so it had nothing to judge again.
- **Fix:** A route now attaches to its response which file it is, what that bundles, and how long it may be repeated. If the catalog has changed since the request began, the gateway judges those again before the first byte.
- **Test:** tests/gateway/test_gateway.py::test_a_file_that_is_stopped_while_its_report_waits_is_refused
