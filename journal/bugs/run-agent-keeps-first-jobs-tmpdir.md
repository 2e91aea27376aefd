# run-agent-keeps-first-jobs-tmpdir

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** Every `uv pip install` failed once the `TMPDIR` of the job that had started the agent was gone.
- **Cause:** Python remembers that folder.
- **Fix:** The agent chooses again when it is missing.
- **Test:**
  tests/installers/test_as_without_keel.py::test_installs_outlast_the_temporary_folder_of_the_job_that_started_the_agent
- **Cost:** None known.
- **Attempt to break it:** An independent tester read the change and ran the bug's reproduction again, and found nothing. No other inputs were tried.
