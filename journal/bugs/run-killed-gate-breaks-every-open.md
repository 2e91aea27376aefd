# run-killed-gate-breaks-every-open

- **Found by:** an independent tester
- **How it showed:** After the gate's process was killed, a script's children stayed, and each of their opens failed with ENOSYS.
- **Cause:** The launcher killed only the command.
- **Fix:** The launcher adopts orphans. When the gate has gone, it kills each child that has more seccomp filters than it has itself, until none is left. That spares the agent and what `sudo` runs.
- **Cost:** The launcher loads ctypes while its command starts; not measured. A daemon that has outlived its `keel run` has no launcher to end it.
- **Test:** tests/gate/test_without_agent.py::test_all_that_ran_below_a_killed_gate_ends_and_the_agent_stays
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
