# access-release-leaves-all-versions-proposal

- **Found by:** an independent tester of the core
- **How it showed:** `keel release PROJECT` did not end the proposals of `keel revoke PROJECT --all-versions`, though
  that command had said that it would.
- **Cause:** Since [access-runbook-release-drops-revocation](access-runbook-release-drops-revocation.md), a proposal
  ends only when it is named, and these lie on the versions.
- **Fix:** They are marked, and end by a release of the project that ends no hold on the project itself
  ([design](../dating-a-command.md#what-else-has-a-date)).
- **Test:** tests/stops/test_overlaps.py::test_a_proposal_of_all_versions_ends_by_a_release_that_can_mean_nothing_else
- **Cost:** Where the project is held too, it takes two releases.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
