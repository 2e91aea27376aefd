# bench-hides-stale-refusals

- **Found by:** an independent tester
- **How it showed:** In an outage, the harness recorded a cold install's stale refusal as a `FileNotFoundError`.
- **Cause:** It saved its list of files into a home that the refused client had never made.
- **Fix:** It makes the home. Any other exception now leaves its traceback in the log.
- **Cost:** None.
- **Test:** tests/bench/test_outcomes.py
- **Attempt to break:** None yet.
