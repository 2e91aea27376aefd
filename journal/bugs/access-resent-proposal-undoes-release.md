# access-resent-proposal-undoes-release

- **Found by:** an independent tester of the core
- **How it showed:** A proposal's answer was lost, a second person released one version, and the command's next attempt
  revoked that one for good.
- **Cause:** A revocation of named versions was taken to mean the same at any time. Under the rule of a second person it
  does not.
- **Fix:** A repeated attempt is dated by the first, and gives way where a proposal was ended since
  ([design](../dating-a-command.md#what-else-has-a-date)).
- **Test:** tests/stops/test_overlaps.py::test_a_revocation_that_is_sent_again_undoes_no_release_of_its_proposal
- **Cost:** Such a command exits 4, as an overtaken hold does.
- **Attempt to break it:** an independent tester read the change and ran the bug's script again, and found nothing.
