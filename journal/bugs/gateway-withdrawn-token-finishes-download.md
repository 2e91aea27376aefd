# gateway-withdrawn-token-finishes-download

- **Found by:** an independent tester
- **How it showed:** A download through a gateway ran to its end after its token had ended.
- **Cause:** The token was judged only when a request began.
- **Fix:** Nodes and the gateway share one table of open answers, whose tokens are judged every second ([design](../whose-word-admits-a-caller.md)).
- **Cost:** One question to a mirror every 2 s for each token with an open transfer.
- **Test:** tests/gateway/test_faults.py::test_a_download_is_counted_and_cut_when_its_token_is_withdrawn
- **Attempt to break:** An independent tester found `gateway-paused-mirror-spares-withdrawn-download`.
