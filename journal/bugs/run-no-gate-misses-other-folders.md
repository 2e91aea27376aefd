# run-no-gate-misses-other-folders

- **Found by:** an independent tester
- **How it showed:** Under `--no-gate`, `pip install --target`, `uv --directory`, `npm --prefix` and `npm -g` installed a revoked vendored file with exit 0.
- **Cause:** Only the working folder's own trees were judged.
- **Fix:** Each installer names its destinations from its options and settings. The same code serves with the gate and without.
- **Cost:** Not measured.
- **Test:** tests/installers/test_install_ends.py::test_without_the_gate_an_install_is_judged_where_its_options_have_sent_it
- **Attempt to break:** An independent tester found `run-no-gate-misses-named-environment`.
