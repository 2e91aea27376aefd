# run-other-platforms-wheel-refuses
- **Found by:** an independent tester of the clients.
- **How it showed:** when upstream deleted a release's wheel for Windows, pip with hashes, `uv sync` and `keel install` exited 3 on Linux.
- **Cause:** a locked release was refused if any of its files was stopped.
- **Fix:** for pip, uv and Poetry it is refused beforehand only if none is allowed. The agent refuses the stopped file if that is the one they choose,
  and the environment is judged afterwards. See [the design](../judging-what-is-left.md).
- **Test:** tests/installers/test_bystanders.py::test_a_stopped_wheel_refuses_only_the_machines_that_take_it
- **Cost:** where the stopped file is this machine's, pip fails with its own exit code or takes another locked file of the release.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
