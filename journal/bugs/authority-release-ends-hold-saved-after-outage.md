# authority-release-ends-hold-saved-after-outage

- **Found by:** an independent tester of the core
- **How it showed:** A hold lay on one replica of three for 8 s. A `keel release` that started 4 s into that ended it, and the package installed.
- **Cause:** A decision was dated when its leader planned it, and not when a majority had it.
- **Fix:** The leader dates it once it has committed, and a new leader dates the entry that it inherits by its term's start. If that leader is lost too,
  [the planned date still counts](../dating-a-command.md#late-commits).
- **Test:** `tests/stops/test_late_commits.py::test_a_release_ends_no_hold_that_only_the_leader_had_at_its_start`
- **Cost:** A command that starts during an election gives way to the old leader's last write, if the new leader had not heard that it was saved.
- **Attempt to break it:** An independent tester started `keel revoke --all-versions` and `keel release` just after a confirmed write, while the leader was killed, stopped or paused, or all replicas restarted. None spared an earlier version or was refused. Eight restarts among 80 publishes each gave exact dates. The late commit itself was not repeated.
