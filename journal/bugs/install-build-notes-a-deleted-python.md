# install-build-notes-a-deleted-python

- **Found by:** an independent tester.
- **How it showed:** With requirements, a build that wrote `sys.executable` into its package named a scratch Python, which keel then deleted.
- **Cause:** keel isolates builds as uv does. pip runs them with the environment's own Python.
- **Fix:** With requirements, a wheel that holds the path of the scratch environment is left to pip. A path into its packages does not count, since pip's are as fleeting.
- **Test:** tests/install/test_build_hooks.py::test_with_requirements_a_build_notes_a_python_that_lasts
- **Cost:** Each such wheel is read once more, and one that names the path is built twice.
