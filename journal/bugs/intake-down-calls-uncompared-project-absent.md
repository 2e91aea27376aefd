# intake-down-calls-uncompared-project-absent

- **Found by:** an independent tester
- **How it showed:** With intake down, pip asked the public index for a vendor's uncompared project, timed out six times, and said "No matching distribution found". keel said nothing.
- **Cause:** `objection_at_default` waited 30 s before it refused. pip hangs up after 15 s, and each of its tries began the wait again.
- **Fix:** Intake's silence is counted for each project across requests, so a try within 20 s of the last goes on with the same wait. By reading, pip with `--retries 0` still hears no reason, nor does one whose intake goes on saying that it is comparing.
- **Cost:** A command that follows such a refusal within 20 s asks intake only once.
- **Test:** `tests/intake/test_resumed_wait.py`
- **Attempt to break:** None yet.
