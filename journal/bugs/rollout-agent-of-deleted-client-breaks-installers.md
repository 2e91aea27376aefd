# rollout-agent-of-deleted-client-breaks-installers

- **Found by:** an independent tester
- **How it showed:** After keel had moved, installers that a script started by name exited 127.
- **Cause:** The agent writes shims with its own path, and served every installation.
- **Fix:** An idle agent gives way to another installation, and a busy one sends it to `beside`. See [the design](../settings-for-each-command.md).
- **Cost:** Two installations that take turns restart the agent each time, which cuts the connections of `keel setup` shells.
- **Test:** tests/agent/test_installations.py::test_a_script_installs_after_the_keel_of_an_earlier_job_was_deleted
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
