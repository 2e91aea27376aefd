# run-pip-satisfied-by-pythonpath

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** pip exited 0, satisfied by a revoked package in a folder on `PYTHONPATH`.
- **Cause:** Only folders that end in `-packages` were read.
- **Fix:** So are those on `PYTHONPATH` that have a `.dist-info`.
- **Test:** tests/installers/test_past_the_hooks.py::test_pip_is_not_satisfied_by_a_stopped_package_on_pythonpath
- **Cost:** None known.
- **Attempt to break it:** An independent tester only read the change.
