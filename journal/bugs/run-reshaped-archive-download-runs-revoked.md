# run-reshaped-archive-download-runs-revoked

- **Found by:** an independent tester
- **How it showed:** A revoked archive was unpacked and ran after `curl -w '%{http_code}' URL > FILE`, after `>> FILE`, and with two addresses in one curl. 0.6.0 refused each.
- **Cause:** The proxy had begun to [leave archives to the gate](../streamed-downloads.md#when-the-proxy-leaves-it-to-the-gate), which knows only the digest of the whole output. An unpacker passes over what follows an archive.
- **Fix:** The proxy reads the download of an archive again, unless each answer comes out by itself. A download that is cut short, as by `--max-time`, is [still open](../open/run-reshaped-archive-download-runs-revoked.md): holding each archive whole made steady downloads time out, and failed for wget.
- **Test:** tests/installers/test_other_traffic.py::test_a_stopped_archive_does_not_run_with_something_added_to_it
- **Cost:** As in 0.6.0, such a download is held until it is whole, and fails with `--cacert` or a wget with GnuTLS.
