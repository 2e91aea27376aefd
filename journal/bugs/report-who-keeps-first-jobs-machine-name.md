# report-who-keeps-first-jobs-machine-name

- **Found by:** an independent tester
- **How it showed:** `keel who` listed a job's downloads under the `KEEL_MACHINE` of an earlier job.
- **Cause:** The client read that variable in the agent's own environment.
- **Fix:** The name is part of a command's settings. See [the design](../settings-for-each-command.md).
- **Cost:** A command with a new name starts a new client; not measured.
- **Test:** tests/signin/test_overlapping_jobs.py::test_a_job_installs_as_itself_after_a_later_one_has_ended
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
