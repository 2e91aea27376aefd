# run-pip-implied-user-root-keeps-revoked

- **Found by:** an independent tester of the fixes for Python's installers.
- **How it showed:** `pip install --root DIR` laid an allowed version over a revoked one and exited 0, and the revoked
  `.pth` file stayed. It did so with `PIP_USER=1`, with `user = true` in `pip.conf`, and with no setting at all, in an
  environment with system site packages: pip had taken the user site by itself while `DIR` did not exist.
- **Cause:** The fix of [run-pip-user-root-keeps-revoked](run-pip-user-root-keeps-revoked.md) looks only for `--user` on
  the command line. All three cases showed before it too.
- **Fix:** None: it is open. No repair was tried. Below a root, the user site could always be judged beside the others.
- **Test:** `make known-bugs BUG=run-pip-implied-user-root-keeps-revoked`.
