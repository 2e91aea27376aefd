# intake-reused-address-stops-advisories

- **Found by:** an independent tester of the operator's tools
- **How it showed:** After a replica moved to another's former address, intake saved nothing while it led.
- **Cause:** The writer's poll gave the present address, and its caller then took that for the other replica's old one.
- **Fix:** Known moves only say whom the search asks first. Intake's other calls also translate once.
- **Test:** `tests/cluster/test_write_tokens.py::test_a_node_writes_to_a_leader_at_another_replicas_former_address`. The tester's script failed before the fix; this test was not run without it.
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
