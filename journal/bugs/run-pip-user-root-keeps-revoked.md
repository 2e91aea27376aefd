# run-pip-user-root-keeps-revoked

- **Found by:** the author of run-pip-prefix-keeps-revoked, and reproduced by an independent tester.
- **How it showed:** `pip install --user --root DIR` laid an allowed version over a revoked one and exited 0, and the
  revoked `.pth` file stayed. So it did with `--prefix=~/DIR`, where the shell leaves the tilde.
- **Cause:** The places below a root are derived from those that Python searches, which lack a user site that does not
  exist. keel expands a tilde in a prefix, and pip does not.
- **Fix:** Below a root, the user's base counts as the prefix. A prefix is judged with its tilde expanded, and as it is.
- **Test:** `tests/installers/test_python_places.py::test_pip_does_not_pass_over_a_stopped_release_in_a_prefix_with_a_tilde`, `tests/installers/test_python_places.py::test_pip_does_not_pass_over_a_stopped_release_in_a_user_site_below_a_root`, which failed before.
- **Cost:** None known.
- **Attempt to break it:** Held for `--user` and the tilde. An independent tester ran `--user --root`, also with
  `PYTHONUSERBASE` and with `/` as the root, and `--prefix=~/DIR` with and without a root, before and after the fix. Valid
  installs passed. Once the place held a revoked release, installing another package exited 3 and removed no file.
  Installing an allowed version over it exited 3, and could take out the module that pip had just written. Nothing else
  was removed. [A user site that pip takes without `--user`](run-pip-implied-user-root-keeps-revoked.md) is still missed.
