# run-killed-group-leaves-installer-stopped

- **Found by:** an independent tester of the fixes to `keel run`'s launcher
- **How it showed:** An installer below `setsid` and `env -i` stayed stopped for good if the group of `keel run` was killed while it was being vetted.
- **Cause:** The watcher that had stopped it was in that group.
- **Fix:** The watcher has a process group of its own, and ends when the launcher has gone. See [the design](../watching-descendants.md).
- **Test:** tests/installers/test_lost_variables.py::test_no_installer_stays_stopped_when_the_launchers_group_is_killed
- **Cost:** An installer that is being vetted at the moment of a Ctrl-Z goes on running. Killing the watcher itself at that moment still leaves it stopped.
- **Attempt to break it:** an independent tester pressed Ctrl-Z and Ctrl-C on a terminal during cleared installers, with and without `keel run`, and killed the agent while one was being held. None stayed stopped.
