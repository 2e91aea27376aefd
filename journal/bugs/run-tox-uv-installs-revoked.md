# run-tox-uv-installs-revoked
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** tox with tox-uv installed and ran a revoked local wheel.
- **Cause:** tox does not pass on `SSL_CERT_DIR`, so its uv never waited at the leased file.
- **Fix:** the hook in tox's Python adds keel's variables to what it starts. For a tox that ignores `PYTHONPATH`, `TOX_OVERRIDE` has them passed on.
  If that one also has a `pass_env` for a single environment, `.tox` is judged only when the command ends. See [the
  design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_python_leftovers.py::test_a_uv_that_tox_starts_with_few_variables_is_vetted, with a stand-in for tox, and
  test_a_tox_without_the_hook_is_told_to_pass_on_what_makes_uv_wait. The first script ran tox 4.71
- **Cost:** tests under tox see keel's variables.
- **Attempt to break it:** an independent tester ran tox with tox-uv on valid packages, with `pass_env` in six forms of settings. Each kept the user's
  variables. It did not try a revoked wheel there.
