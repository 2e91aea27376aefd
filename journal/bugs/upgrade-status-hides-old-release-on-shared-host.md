# upgrade-status-hides-old-release-on-shared-host

- **Found by:** an independent tester
- **How it showed:** With two users on one host, `keel status` counted no machine with 0.4.0 whenever the upgraded one had fetched last.
- **Cause:** A host counted only for its last release.
- **Fix:** It counts for each release that it used in the last day, and the status says when each release last fetched. An id for each home would not do: the releases to be counted send none.
- **Cost:** An upgraded machine stays in its old release's count for 24 to 30 hours. Operators who will not wait can go by the time of the last fetch.
- **Test:** tests/cluster/test_census.py::test_a_host_counts_for_each_release_that_its_users_have and tests/migration/test_under_load.py, which had asserted the bug
- **Attempt to break:** An independent tester tried it, and it held.
