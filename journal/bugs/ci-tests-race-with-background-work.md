# ci-tests-race-with-background-work

- **Found by:** a reading of the tests, and runs on a build with delays in the product's background work
- **How it showed:** Three tests failed on that build: `test_a_manifest_that_is_only_missing_leaves_no_version_out`, `test_an_upstream_that_has_lived_is_not_believed_when_it_denies_all` and `test_a_first_project_that_comes_while_a_witness_is_sought_is_no_sign_of_trouble`. The delays were 3 s for the leader's marks of lost files, 4 s for intake's signs, 2 s for its backfill's mark and 1 s for storing bytes. None was seen to fail on the real build.
- **Cause:** The tests were wrong. The first erased a manifest while the leader might still be marking what the restore had lost, so that it was marked too. The second took any new version of the catalog for the saved sign, and the backfill's mark is one as well. The third counted one request upstream, but a client asks a second mirror after 2 s, and the answer waited for a whole `keel fetch`.
- **Fix:** The first two wait for the setting itself, and the third has one mirror. All three then passed on the delayed build. Tests with the same kind of race, found by reading alone, got a wait for the real condition:
  - those that need a sign or count versions, in `test_restarts.py` and `test_refresh.py`;
  - two in `test_whole_advisories.py` that took an alert for the hold, which is saved after it;
  - one that took any warning of a starting replica for that of a failed audit;
  - one that asked a starting intake node for `/healthz`, and one that slept until an agent had saved a stop.

  `test_a_withdrawal_waits_for_its_time` had 8 s to read a feed twice and run a command. It now sees the hold under a date an hour away, and then demands that a near date frees nothing early.
- **Cost:** None.
- **Test:** those named.
- **Attempt to break:** None yet.
