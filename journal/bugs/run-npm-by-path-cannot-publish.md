# run-npm-by-path-cannot-publish

- **How it showed:** Below the gate, an npm that a script started by its path was refused where it would publish to the agent.
- **Fix:** The gate [starts a launcher in its place](../settings-at-exec.md).
- **Test:** tests/installers/test_npm_uploads.py
