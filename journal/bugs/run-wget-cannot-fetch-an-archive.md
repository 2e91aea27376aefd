# run-wget-cannot-fetch-an-archive

- **Found by:** an independent tester.
- **How it showed:** wget, and `curl --cacert`, did not trust the certificate for any address that ended as an archive does.
- **Cause:** The proxy decrypted it, and GnuTLS reads none of keel's variables.
- **Fix:** Below the gate it is not decrypted. See [the design](../streamed-downloads.md#when-the-proxy-leaves-it-to-the-gate).
- **Test:** tests/installers/test_other_traffic.py::test_wget_and_a_curl_with_its_own_ca_get_an_archive_unless_it_is_stopped
- **Cost:** Without the gate, and at a public registry or an upstream, such a wget still needs `--ca-certificate=$SSL_CERT_FILE`.
- **Status:** Only narrowed. [Still open](../open/run-wget-cannot-fetch-an-archive.md): wget still fails wherever the proxy decrypts.
