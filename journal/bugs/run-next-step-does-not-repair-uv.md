# run-next-step-does-not-repair-uv

- **Found by:** an independent tester of the clients.
- **How it showed:** The runbook says to run the command that a refusal gives after `next:`. `keel install` of a uv
  project gave none. For a locked script it was `uv lock --upgrade-package NAME`, which does not touch that script's
  lockfile.
- **Cause:** `keel install` passed on the client's refusal, which knows no lockfile. The step for uv was the same for
  projects and scripts.
- **Fix:** A layout can name the command that repairs its lockfile, and uv's does. For a script the command has
  `--script`.
- **Test:** tests/installers/test_python_places.py::test_the_next_step_repairs_uvs_lockfile
- **Cost:** None known. No command repairs a requirement file, so that refusal still says to use another release.
- **Attempt to break it:** An independent tester followed the step for `keel install`, and for a locked script in a
  folder with a space that `--directory` names. Both repaired the lockfile, and the command then passed. The test fails
  without the fix for `keel install` and for the script.
