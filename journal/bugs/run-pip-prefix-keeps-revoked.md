# run-pip-prefix-keeps-revoked

- **Found by:** an independent tester of the clients.
- **How it showed:** `pip install` with `--prefix`, `--root`, `-U --target` or `-I` laid an allowed version over a
  revoked one and exited 0. The revoked release's record and its own files stayed, such as a `.pth` file.
- **Cause:** What pip had left was looked for only where it looks for what is satisfied. In these modes it writes
  elsewhere, or looks nowhere, and it uninstalls nothing.
- **Fix:** The place that it writes to is judged too when it ends, whether an option, a variable or a settings file
  names it. The older files are not keel's to remove, so it exits 3. `--pre` is no longer taken for the start of
  `--prefix`.
- **Test:**
  tests/installers/test_python_places.py::test_pip_does_not_pass_with_a_stopped_release_beneath_the_one_that_it_lays
- **Cost:** `pip install -I` is now refused for any stopped package in its environment, as a plain `pip install` is.
- **Attempt to break it:** An independent tester installed another package into a prefix, a root, both, and a target
  (also `.`) that held a revoked one. Each exited 3 and removed no file, and empty places worked. `PIP_PREFIX` is
  judged, even under `--isolated`, where pip ignores it. `--user --root` and `--prefix=~/DIR` still exit 0
  (run-pip-user-root-keeps-revoked). The test fails without the fix.
