# authority-new-commands-fail-on-first-release

- **Found by:** an independent tester of the operator's tools
- **How it showed:** Against replicas of commit 8f4055a, a misspelt `keel revoke` said "Revoked", and `keel review`
  failed.
- **Cause:** That leader does not report unknown names, and its replicas have no list of holds.
- **Fix:** It is sent a preview first. `keel review` finds the holds from its log and a mirror's proofs
  ([design](../dating-a-command.md#older-leaders)).
- **Test:** tests/migration/test_old_leader.py::test_the_first_release_revokes_no_misspelt_name and
  ::test_review_shows_the_first_releases_holds_as_the_upgrade_will
- **Cost:** Against that release only, a review needs a mirror and reads every hold in the log; not measured at size.
  Intake's alerts are reported as missing, and `--release` and `--revoke` wait for the upgrade.
- **Attempt to break it:** An independent tester only read the change and its test.
