# access-ended-job-fails-other-jobs-install

- **Found by:** an independent tester
- **How it showed:** A job's downloads were listed under a later job, and its install was killed once that job's identity had expired.
- **Cause:** The agent had one client, with the credentials of whichever command came last.
- **Fix:** A connection to the proxy uses the client of the nearest command above its process. A shim that has lost keel's variables takes its ancestors'. See [the design](../settings-for-each-command.md).
- **Cost:** One client and one stream of beats for each identity in use; not measured.
- **Test:** tests/signin/test_overlapping_jobs.py::test_a_job_installs_as_itself_after_a_later_one_has_ended
- **Attempt to break:** An independent tester tried it, and it held.
