# access-upgrade-cannot-dismiss-alerts

- **Found by:** an independent tester of the operator's tools
- **How it showed:** `keel review --dismiss` failed until an upgraded replica led.
- **Cause:** It asked the leader for a permit, which 0.3.0 does not have.
- **Fix:** Intake does without one while it sees for itself that the leader gives none. Showing intake the whole token
  again would have undone the reason for the permit.
- **Test:** tests/migration/test_operating.py::test_alerts_are_dismissed_while_that_release_leads
- **Cost:** Until then, a node that has been shown a reviewer's auditing token could dismiss alerts.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
