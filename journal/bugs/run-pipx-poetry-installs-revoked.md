# run-pipx-poetry-installs-revoked
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** a Poetry whose first line has `-E`, as pipx writes it, installed a revoked local wheel.
- **Cause:** `-E` ignores `PYTHONPATH` and so the hook, while the shim had already lifted the tripwire.
- **Fix:** only the hook lifts it now. The shim starts such a Poetry through a script that loads the hook. See [the
  design](../hooks-that-scripts-replace.md).
- **Test:** tests/installers/test_python_leftovers.py::test_a_poetry_from_pipx_is_vetted
- **Cost:** a Poetry with `-E` behind a wrapper that the shim cannot read now meets the tripwire, as one that is started by its path did already.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
