# run-version-manager-loops
- **Found by:** an independent review of 0.3.0 against its promises.
- **How it showed:** behind a version manager that falls back on the system's pip, that and keel's shim called each other without end.
- **Cause:** each took the first pip on the PATH outside its own folder.
- **Fix:** a shim whose parent has just started the same command passes over the programs that led back to it.
- **Test:** tests/installers/test_run.py::test_an_installer_starts_behind_a_version_manager_that_takes_the_next_on_the_path
- **Cost:** one more launcher. A manager that starts the next program as a child, and does not replace itself, is not recognised.
- **Attempt to break it:** an independent tester read parts of the change, and ran nothing aimed at this bug.
