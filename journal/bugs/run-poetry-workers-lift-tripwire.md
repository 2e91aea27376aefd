# run-poetry-workers-lift-tripwire

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** A Poetry without its hook installed a revoked wheel once a script had set its number of workers.
- **Cause:** That variable was the only guard.
- **Fix:** `POETRY_REQUESTS_MAX_RETRIES` is a second, which also holds with `installer.parallel` off.
- **Test:** tests/installers/test_past_the_hooks.py::test_a_poetry_without_its_hook_fails_whatever_its_workers_are
- **Cost:** A script that sets both still lifts it, and Poetry 1 may know only the first.
- **Attempt to break it:** An independent tester only read the change.
