# intake-down-gives-uncompared-vendors-build

- **Found by:** an independent tester
- **How it showed:** With intake down, pip got a vendor's 2.0+cpu at the public index, if that project had so far been installed only from the vendor's.
- **Cause:** The catalog had a record only once a comparison had begun, and the agent took no record for no objection.
- **Fix:** Intake also records, for each named upstream, that its projects need a comparison. A project with no record of its own goes by that one, and the agent
  goes on asking intake until its timeout. A record for each project would have missed those from before the upgrade. Until the catalog is at format 5 there are no records.
- **Cost:** One more proof for such a listing, which was not timed. While intake is down, a project of a named upstream with no login and no `upstream-names` is unavailable at the public index, unless it was once asked for there.
- **Test:** `tests/intake/test_vendors.py::test_what_was_never_compared_is_not_listed_as_public_while_intake_is_down`
- **Attempt to break:** An independent tester got no vendor's build with intake down, or with the vendor down and intake restarted. But with intake down pip times out before keel gives its reason (`intake-down-calls-uncompared-project-absent`).
