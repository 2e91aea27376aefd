# install-fails-when-backend-runs-npm-ci

- **Found by:** an independent tester
- **How it showed:** The first `keel install` exited 1 with a trace of Node's, where `npm ci && uv sync` works.
- **Cause:** The backend empties `node_modules` between the commit and npm's scripts, and keel keeps their list there.
- **Fix:** None yet. It is [open](../open/install-fails-when-backend-runs-npm-ci.md).
- **Test:** tests/known_bugs/test_remainders_installs.py::test_a_backend_may_run_npm_ci_in_a_project_with_both_lockfiles, which is expected to fail
