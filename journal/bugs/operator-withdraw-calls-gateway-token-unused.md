# operator-withdraw-calls-gateway-token-unused

- **Found by:** an independent tester
- **How it showed:** `keel token withdraw` said that 0 machines had used a token that had just downloaded through a gateway.
- **Cause:** Only `/v1/fetch` fed the census of tokens, so plain downloads of blobs were missed too.
- **Fix:** `AccessLog.record` takes every download, and feeds both the log and that census. A caller with no name counts by its address.
- **Cost:** One short hash for each record. Not measured.
- **Test:** tests/gateway/test_faults.py::test_a_download_is_counted_and_cut_when_its_token_is_withdrawn
- **Attempt to break:** An independent tester tried it, and it held.
