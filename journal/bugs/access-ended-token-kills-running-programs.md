# access-ended-token-kills-running-programs

- **Found by:** an independent tester
- **How it showed:** After a job's identity had expired, a program that only imported a valid package was killed.
- **Cause:** A rejected token is a plain error and no refusal, so the agent told the gate that it could not judge.
- **Fix:** Every error of the client counts as having no answer. Installed code runs unless it is known as stopped, and an install is refused with the cause.
- **Cost:** None known.
- **Test:** tests/signin/test_overlapping_jobs.py::test_installed_code_runs_on_once_its_own_identity_has_expired
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
