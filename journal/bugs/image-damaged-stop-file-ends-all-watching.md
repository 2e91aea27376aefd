# image-damaged-stop-file-ends-all-watching

- **Found by:** an independent tester
- **How it showed:** One zeroed file of a stop ended the agent's chores, so later stops were not saved.
- **Cause:** Reading it raised an error into a task group that nobody awaited.
- **Fix:** A damaged file reads as a hold, which the next verdict replaces. A chore that fails is logged, and starts again.
- **Cost:** not measured
- **Test:** tests/install/test_known_stops.py::test_damage_frees_nothing_until_the_next_verdict
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
