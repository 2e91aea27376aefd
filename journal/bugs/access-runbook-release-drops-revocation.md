# access-runbook-release-drops-revocation

- **Found by:** an independent review of 0.3.0 against its promises
- **How it showed:** Hold the project, revoke the version, release the project: past the daily limit, the version installed again.
- **Cause:** A waiting revocation was an ordinary hold to a release.
- **Fix:** It ends only by a release of its own target, and nothing is exempted from it. See [What the leader checks](../what-the-leader-checks.md).
- **Test:** `tests/incident/test_second_person.py::test_a_waiting_revocation_ends_only_when_it_is_named`
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
