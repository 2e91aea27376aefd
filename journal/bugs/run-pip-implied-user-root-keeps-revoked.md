# run-pip-implied-user-root-keeps-revoked

- **Found by:** an independent tester of the fixes for Python's installers.
- **How it showed:** `pip install --root DIR` laid an allowed version over a revoked one and exited 0, and the revoked
  `.pth` file stayed. It did so with `PIP_USER=1`, with `user = true` in `pip.conf`, and with no setting at all, in an
  environment with system site packages: pip had taken the user site by itself while `DIR` did not exist.
- **Cause:** The fix of [run-pip-user-root-keeps-revoked](run-pip-user-root-keeps-revoked.md) looks only for `--user` on
  the command line. All three cases showed before it too.
- **Fix:** Below a root, the user site is always judged beside the others, and a namesake in one of those does not hide it.
- **Test:** `tests/installers/test_python_places.py::test_pip_does_not_pass_over_a_stopped_release_in_an_implied_user_site`, which failed before.
- **Cost:** A stopped release in that site also refuses an install that writes elsewhere below the root.
- **Attempt to break it:** An independent tester ran real pip with a revoked release in the real user site, then in the
  one below a root. Another package still installed with `-I`, `-I --root DIR`, `--prefix=~/DIR`, and `--root` with
  `--prefix`. No earlier file in either site was changed or deleted. The cost above showed, and also with `--root /`:
  [run-pip-root-refuses-unused-user-site](run-pip-root-refuses-unused-user-site.md), a needless refusal that is less than the old bug.
  The test passed three times. The change for namesakes was only read; it has no test of its own.
