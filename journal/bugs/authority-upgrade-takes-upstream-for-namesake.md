# authority-upgrade-takes-upstream-for-namesake
- **Found by:** an independent tester of the operator's tools.
- **How it showed:** while intake was still older than 0.3.0, one new release upstream made a new agent refuse the whole project, on machines that name the cluster's own private upstream.
- **Cause:** the agent knows upstreams only from an announcement, which that intake never makes. So it took its own upstream for another index, and a version that the catalog lacked for proof of a namesake.
- **Fix:** while no upstream is announced and the project has no stored page, only the files that both have are compared. See [the design](../vouching-for-namesakes.md#an-intake-that-announces-nothing).
- **Test:** tests/migration/test_unannounced_upstream.py::test_a_release_that_the_catalog_lacks_makes_no_namesake
- **Cost:** until intake is upgraded, an index that merges a project of its own with the public one is not refused. Only files that it lists itself are offered.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
