# run-outage-takes-out-copied-files

- **Found by:** an independent tester
- **How it showed:** Offline, with nothing stopped, keel deleted files after `git checkout`, `mv` and `tar`.
- **Cause:** The end of a command took out what had no verdict just as it did what was stopped.
- **Fix:** Without a verdict, only an installer's own work is taken out. The rest stays, and is noted so that no later command runs it. See [the gate's third answer](../the-gates-third-answer.md).
- **Test:** tests/installers/test_not_known.py::test_what_is_copied_in_an_outage_stays_and_runs_only_after_a_verdict
- **Cost:** A new kind of file in `KEEL_HOME/run/unjudged`, which lasts until the next verdict.
