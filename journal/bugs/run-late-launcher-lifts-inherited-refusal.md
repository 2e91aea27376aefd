# run-late-launcher-lifts-inherited-refusal

- **Found by:** an independent tester
- **How it showed:** The agent was replaced while `keel run` was paused. Its pip then installed a stranger's higher version, although a page of links had been down.
- **Cause:** The launcher reached the new agent after its pip, and counted as a new installer, which ends the refusals of earlier ones.
- **Fix:** A command that was already running ends none. By reading, a different install that starts during that pause still would.
- **Cost:** None.
- **Test:** tests/intake/test_late_launcher.py
- **Attempt to break:** An independent tester read the change and saw its test fail without it, but tried no case of their own.
