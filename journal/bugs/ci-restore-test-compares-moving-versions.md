# ci-restore-test-compares-moving-versions

- **Found by:** a run of the suite on a busy machine
- **How it showed:** `test_empty_replicas_that_are_vouched_for_go_on_from_the_restore` failed in 7 of 24 runs on two busy cores, each time by one version.
- **Cause:** It compared a follower's version with the one that the leader had a moment later. The leader saves its marks of lost files just then.
- **Fix:** It notes the restored version before anyone vouches, and demands at least that.
- **Cost:** None.
- **Test:** that one, in `tests/cluster/test_membership.py`.
- **Attempt to break:** None yet.
