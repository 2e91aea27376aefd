# run-pip-main-ends-its-caller

- **Found by:** an independent tester of `keel run` and `keel setup`
- **How it showed:** A script ended with exit 0 right after its call of pip's `main()`.
- **Cause:** With `PIP_PYTHON`, pip starts itself again and then exits.
- **Fix:** The hook has `main()` return that code.
- **Test:** tests/installers/test_as_without_keel.py::test_a_program_goes_on_after_it_has_called_pip
- **Cost:** It also returns where it would have exited without keel, as for `--help`. A caller under `-I` has no hook.
- **Attempt to break it:** An independent tester called pip's `main` twice in one program, and ran pip by `runpy`. Both ended
  as without keel.
