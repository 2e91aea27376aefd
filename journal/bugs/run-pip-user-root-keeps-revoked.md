# run-pip-user-root-keeps-revoked

- **Found by:** the author of run-pip-prefix-keeps-revoked, and reproduced by an independent tester.
- **How it showed:** `pip install --user --root DIR` laid an allowed version over a revoked one and exited 0, and the
  revoked `.pth` file stayed. So it did with `--prefix=~/DIR`, where the shell leaves the tilde.
- **Cause:** The places below a root are derived from those that Python searches, which lack a user site that does not
  exist. keel expands a tilde in a prefix, and pip does not.
- **Fix:** None: it is open. No repair was tried. Install into an empty place.
- **Test:** `make known-bugs BUG=run-pip-user-root-keeps-revoked`. Once the real user site exists, the first command is
  refused.
