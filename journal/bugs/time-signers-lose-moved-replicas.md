# time-signers-lose-moved-replicas

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After the replicas had moved, signers refused every later token, and took a withdrawn one for good.
- **Cause:** A signer knew only the addresses in its node.toml, and took one silent replica for a no.
- **Fix:** It has the moves and the list of mirrors proved to it, by its mirrors and the replicas in turn. About a new
  token it asks until one answers.
- **Test:** tests/cluster/test_membership.py::test_an_issued_file_and_a_signer_follow_replicas_that_have_all_moved. On
  the old code it fails before it comes to the signer; the tester's script shows that part.
- **Cost:** One proof for each signer and beat period.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
