# run-private-tmp-installs-revoked

- **Found by:** an independent tester
- **How it showed:** In a job with a mount of its own and an agent outside, uv installed a revoked wheel, and it ran.
- **Cause:** The agent took a folder that it could not see for one without packages.
- **Fix:** The agent compares its view of each folder with the gate's. If they differ, the gate's own stand-in answers from then on. An agent for each mount namespace would have left one behind for every job, so only a job without the gate gets its own.
- **Cost:** Such a job starts a second process. Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_folder_that_the_agent_cannot_see_is_judged
- **Attempt to break:** An independent tester tried it, and it held.
