# run-stopped-agent-cuts-the-shell-off
- **Found by:** an audit of what the journal and the manual admit.
- **How it showed:** after `keel agent --stop`, curl in a shell from `keel setup` could not connect.
- **Cause:** the shell's proxy variables named a port that nobody held.
- **Fix:** a stop from such a shell leaves a dormant agent on the port, which loads at the first connection. See [the design](../setting-up-shells.md#stopping-the-agent-from-such-a-shell).
- **Test:** tests/installers/test_setup.py::test_a_shell_keeps_its_network_and_its_protection_after_the_agent_is_stopped
- **Cost:** one idle process after such a stop. A stop from anywhere else still closes the port for those shells.
- **Attempt to break it:** an independent tester ran curl, npm, uv, `keel install` and `keel run` after such a stop, npm and uv also by their path. Valid packages installed and the revoked ones did not.
