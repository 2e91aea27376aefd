# run-reshaped-archive-download-runs-revoked

- **Found by:** an independent tester
- **How it showed:** `curl -w '%{http_code}' URL > a.tgz; tar xf a.tgz` unpacked a revoked archive, whose program ran.
- **Cause:** The proxy leaves the download to the gate, which judges the digest of curl's whole output.
- **Fix:** None yet. It is [open](../open/run-reshaped-archive-download-runs-revoked.md).
- **Test:** tests/known_bugs/test_remainders_run.py::test_a_revoked_archive_does_not_run_if_curl_adds_to_it, which is expected to fail
