# run-no-gate-misses-named-environment

- **Found by:** an independent tester
- **How it showed:** Under `--no-gate`, `uv pip install --python myenv` and pip with `target` in its settings installed a revoked wheel, exit 0.
- **Cause:** A value of `--python` counted as a folder only with a slash, and pip's files were not read.
- **Fix:** Both now name a destination.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_without_the_gate_an_environment_by_its_name_or_in_a_setting_is_judged
- **Attempt to break:** An independent tester only read it.
