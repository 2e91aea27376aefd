# run-unknown-caller-loses-network
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** `apt-get update`, and a server that sets its title, got 403 for every host under `keel run`.
- **Cause:** the agent knew a command only by the environment that `/proc` showed for a process of its own user.
- **Fix:** a caller has the environment of the command above it. See [the design](../passing-on-requests.md).
- **Test:** tests/installers/test_passing_on.py::test_a_program_whose_title_overwrites_its_environment_keeps_its_network. apt's case needs root, and was tried only by the script that showed the bug.
- **Cost:** none known.
- **Attempt to break it:** an independent tester only read the change, and found nothing.
