# client-without-agent-misses-added-mirror

- **Found by:** an audit of what the journal and the manual admit
- **How it showed:** A machine without an agent exited 4 once its only configured mirror died, though another had been added.
- **Cause:** Only an agent read the catalog's list.
- **Fix:** A command that has succeeded reads it, once in `max-age` for a home. See [machines out of the ordinary](../unusual-machines.md).
- **Test:** tests/client/test_odd_machines.py::test_a_machine_without_an_agent_learns_of_an_added_mirror
- **Cost:** One small proof, and up to a second, for a used machine in each `max-age`. Fresh ones ask nothing.
- **Attempt to break it:** An independent tester only read the change, and found nothing.
