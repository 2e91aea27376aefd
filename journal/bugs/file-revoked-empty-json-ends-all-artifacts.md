# file-revoked-empty-json-ends-all-artifacts

- **Found by:** an independent tester
- **How it showed:** Revoking a release of plain files, one of which was `{}`, revoked every OCI artifact for good.
- **Cause:** Every plain file counted as code, so its bytes got a tombstone, and each manifest with that blob followed.
- **Fix:** Empty files, empty JSON, empty layers and files named as licences are shared files, as Maven's POMs are. Entries of earlier releases get that role when they are stopped. The empty ones are not revoked by digest either, since lists of indicators often have them.
- **Cost:** Code in a file named `LICENSE` needs `sha256:` to be stopped under other names.
- **Test:** tests/images/test_stops.py::test_bytes_that_everybody_shares_spread_no_stop
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
