# run-pythonpath-hides-projects-default

- **Found by:** an independent tester
- **How it showed:** A makefile's `PYTHONPATH ?= src` did not apply below a script, so Python imported other code than without keel.
- **Cause:** keel put its hook on that path, and looked for defaults only in the files that a command named.
- **Fix:** keel no longer sets the variable ([design](../a-hook-without-pythonpath.md)). The search for defaults is gone.
- **Test:** tests/installers/test_pythonpath.py
