# client-one-address-refuses-every-write

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A 400 or 403 from a dead replica's address ended every write.
- **Cause:** Only 401 needed a majority.
- **Fix:** Every final status does, in the search for the leader. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_a_strangers_refusal_at_one_address_stops_no_write`
- **Cost:** none known
- **Attempt to break it:** An independent tester read the change, and revoked with each of three replicas paused in turn, on this release and on 0.3.0. All were saved. No refusing stranger was tried.
