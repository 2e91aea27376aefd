# authority-unreachable-leader-stops-writer

- **Found by:** an independent tester
- **How it showed:** An operator who reached two replicas of three, but not the leader, could not revoke.
- **Cause:** Replicas relayed connections only for each other.
- **Fix:** After 2 s without a direct connection, a writer asks another replica for a tunnel. That takes a valid token, and leads only to a replica's listed
  address. TLS runs from end to end, and the relay sees only the token's reading form.
- **Cost:** Not measured.
- **Test:** tests/faults/test_hindered_writes.py::test_an_operator_who_cannot_reach_the_leader_revokes_through_a_follower
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
