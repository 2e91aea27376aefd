# operator-who-misses-unlisted-joined-mirror

- **Found by:** an independent tester
- **How it showed:** A joined mirror that the leader could not reach served a job, and `keel who` listed nobody and called that complete.
- **Cause:** A mirror served as soon as it was admitted, but only listed ones are asked.
- **Fix:** It answers machines with 503 until its own catalog lists it. Counting every starting mirror as a gap would have left answers incomplete for good after one failed start.
- **Cost:** A mirror that the leader cannot reach serves nobody, and `keel status` warns of it. Others begin once they are listed; not measured.
- **Test:** tests/cluster/test_joining_faults.py::test_a_mirror_that_the_leader_cannot_reach_serves_nobody_unseen
- **Attempt to break:** An independent tester tried it, and it held.
