# authority-slow-saves-elect-nobody

- **Found by:** an independent tester
- **How it showed:** With the leader dead and syncs of 20 s on one of the other two, nobody was elected, and installs ended.
- **Cause:** The slow replica granted pre-votes while it was still saving its vote, so the candidate began a new term before that vote came. And a follower fell silent after 15 s of one save, which would have deposed the winner.
- **Fix:** No pre-vote is granted while a vote is being saved, and a candidate counts the votes of its term during its later trials. A follower keeps answering for three times as long as its last save took, up to 60 s. A higher limit on the doubling of timeouts was not built: the lost terms add up to over two minutes.
- **Cost:** A follower whose disk was slow and then stalls can keep a leader in place for 60 s, where it was 15 s. With syncs of 20 s a leader stood after 21 s, and a revocation was saved after 63 to 81 s in four runs. In a fifth the leader had applied it, but the command had not ended after 120 s.
- **Test:** `tests/consensus/test_slow.py::test_a_vote_counts_however_long_it_took_to_save`
- **Attempt to break:** An independent tester read the change and ran the original script, in which the revocation was saved after 63 s, and tried no other input.
