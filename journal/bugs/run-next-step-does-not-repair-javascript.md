# run-next-step-does-not-repair-javascript
- **Found by:** an independent tester of the clients.
- **How it showed:** in a pnpm 10 workspace, the `pnpm update NAME` that a refusal gave did not reach a member's dependency. `keel install` gave no command.
- **Cause:** pnpm 10 updates only the current package without `-r`. `keel install` passed on the client's refusal, which knows no lockfile.
- **Fix:** beside a pnpm-workspace.yaml the step has `-r`. The layouts of npm and pnpm give the same steps as `keel run`.
- **Test:** tests/installers/test_js_left_out.py::test_the_next_step_repairs_the_lockfile
- **Cost:** none known.
- **Attempt to break it:** held. An independent tester read the change and ran its test, and tried no other case.
