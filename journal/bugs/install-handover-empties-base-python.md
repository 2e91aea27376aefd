# install-handover-empties-base-python

- **Found by:** a review of the specifications and the journal.
- **How it showed:** With a `.venv` that had lost its `pyvenv.cfg`, a project that went to uv for a setting had its base Python synced. A test shows that uv and Poetry were started there.
- **Cause:** Only the code that makes an environment looked for that, and it knew only a linked Python.
- **Fix:** The folder is looked at before any setting is read, and before Poetry, PDM or Pipenv start. It passes only if it is a whole Python, with its standard library, so a copied Python is refused too.
- **Test:** tests/install/test_python_trees.py::test_no_installer_gets_an_environment_that_stands_for_its_base_python
- **Cost:** None.
