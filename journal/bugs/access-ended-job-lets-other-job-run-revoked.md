# access-ended-job-lets-other-job-run-revoked

- **Found by:** an independent tester
- **How it showed:** Two jobs shared a home. Once the later one's identity had expired, the first ran a revoked package and exited 0.
- **Cause:** The agent had one client, with the credentials of whichever command came last.
- **Fix:** A gate is answered by the client of its own command, which lives as long as that command. See [the design](../settings-for-each-command.md).
- **Cost:** One client and one stream of beats for each identity in use; not measured.
- **Test:** tests/signin/test_overlapping_jobs.py::test_a_revocation_reaches_a_job_after_a_later_ones_identity_has_expired
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
