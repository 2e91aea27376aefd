# access-signer-accepts-withdrawn-token

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Long after its withdrawal, a token still got a signer's status.
- **Cause:** A signer's set of tokens only grew.
- **Fix:** Once in `max-age` it asks the replicas about the tokens that it has been shown, and drops those that a majority refuses. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_a_signer_drops_a_withdrawn_token`
- **Cost:** a request to each replica for each token in use, once in `max-age`; not measured
- **Attempt to break it:** An independent tester only read the change, and found nothing.
