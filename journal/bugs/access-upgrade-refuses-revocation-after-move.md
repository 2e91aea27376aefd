# access-upgrade-refuses-revocation-after-move

- **Found by:** an independent tester of the fixes to the operator's tools
- **How it showed:** On replicas of 0.3.0, one moved and another paused, a revocation with an issued file exited 1. The command of 0.3.0 saved it.
- **Cause:** Those replicas tell of no move, so only one address of three could confirm the leader.
- **Fix:** A mirror's proof of the moves stands in for them. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/migration/test_moved_replica.py::test_an_outdated_file_revokes_while_either_other_replica_is_down`
- **Cost:** a stolen mirror can vouch for a replaced machine for one `max-age` after the move
- **Attempt to break it:** An independent tester had a replaced replica's old address answer 404, as 0.3.0 does, two `max-age` after the move, and paused each replica, all replicas and the mirror in turn. Revocations worked while a majority ran, and that address got no token that can write.
