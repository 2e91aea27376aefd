# access-no-alarm-for-added-intake

- **Found by:** an independent tester of the operator's tools
- **How it showed:** The death of an intake node that `keel up` had added was never posted.
- **Cause:** Replicas kept the intake nodes that they started with.
- **Fix:** The catalog lists them. See [Where a whole token goes](../where-a-whole-token-goes.md).
- **Test:** `tests/incident/test_webhook_outages.py::test_the_death_of_an_intake_node_that_was_added_later_is_posted`
- **Cost:** none known
- **Attempt to break it:** An independent tester killed an added intake node, restarted the cluster and killed it again. Both alarms were posted if the first had ended in between. Killed again at once, it raised no second alarm, since the first had outlasted the restart. A replica cannot know what happened while it was down, so it now posts such an alarm again, as 0.3.0 did (`test_an_alarm_that_stands_after_a_restart_is_posted_again`).
