# run-revoked-wheels-program-runs

- **Found by:** an independent tester
- **How it showed:** A revoked wheel's own program ran after `pip install --target`, and in the layouts of Debian and Fedora.
- **Cause:** A `bin` was tied only to `lib/py*/site-packages`, and under `--target` pip records paths from before it moves the files.
- **Fix:** `lib64` and `dist-packages` count too, and those paths are mapped into the target.
- **Cost:** Not measured.
- **Test:** tests/installers/test_failing_closed.py::test_a_stopped_wheels_own_program_does_not_run
- **Attempt to break:** An independent tester read the change and ran its script, and tried no other input.
