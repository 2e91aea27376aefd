# authority-next-leader-dates-late-hold-early

- **Found by:** the owner of the fix for authority-release-ends-hold-saved-after-outage
- **How it showed:** A release that started while a hold was slow to commit ended it, if the leader was then lost.
- **Cause:** The next leader knew only when the hold was planned.
- **Fix:** Holds and releases go by when the replica applied the version. See [late commits](../dating-a-command.md#late-commits), also for what stays open.
- **Test:** `tests/stops/test_late_commits.py::test_a_late_hold_outlasts_a_release_also_if_its_leader_is_lost`, which was an expected failure.
- **Cost:** A command that waits through an election gives way to an earlier decision that the new leader applied only after its start. A replica remembers 4,096 times.
- **Attempt to break it:** An independent tester saw the test fail without the fix, and pass three times with it. A release still gave way to a later hold after the leader's clock had jumped back an hour and another led. Joined records and restores were only read. Nothing was found.
