# access-signed-in-review-hides-alerts

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** A person who had signed in saw no alerts, and `--dismiss` did nothing.
- **Cause:** Their configuration names no intake node.
- **Fix:** The replicas name them. If they cannot, the alerts are said to be missing. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/cluster/test_write_tokens.py::test_a_file_that_names_no_intake_node_still_reaches_it`
- **Cost:** one more request to each replica for each command; not measured
- **Attempt to break it:** An independent tester only read the change, and found nothing.
