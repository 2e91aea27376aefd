# access-issued-token-loses-moved-majority

- **Found by:** an independent tester of the operator's tools
- **How it showed:** An issued file could not revoke once all replicas had moved, or two had and the third was down.
- **Cause:** A mirror was asked for the moves only after a replica of 0.3.0 had answered.
- **Fix:** It is asked once any replica has failed. Its proof only says whom to ask: a majority of the root's keys must
  still confirm an address before it is shown a token that can write. Letting the proof decide would have trusted a beat
  from before the last move.
- **Test:** tests/cluster/test_membership.py::test_an_issued_file_and_a_signer_follow_replicas_that_have_all_moved
- **Cost:** Without a majority, a command waits for up to three mirrors before it says so.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
