# run-setup-shell-refuses-pip-as-library

- **Found by:** the author of the hand-over, as its cost
- **How it showed:** In a `keel setup` shell, `pip.main(['install', ...])` was refused a valid wheel.
- **Cause:** Only a new process can be handed to `keel run`, so a setting makes any other pip fail.
- **Fix:** Where that setting is in force, keel's hook has pip's command `install` run as `python -m pip`, which is handed over. The setting stays. Since shells are below the gate ([design](../shells-below-the-gate.md)), any use of pip works there. [Under `--no-gate` some cases are still open](../open/run-setup-shell-refuses-pip-as-library.md).
- **Cost:** Such an install writes to the process's own streams, and not to a replaced `sys.stdout`.
- **Test:** tests/installers/test_trigger.py::test_a_program_that_imports_pip_installs_only_what_is_valid
- **Attempt to break:** An independent tester used three ways of importing pip. A valid wheel and sdist installed, and a revoked wheel gave 3 by name and as a file.
