# install-takes-over-conda-environment

- **Found by:** an independent tester of the clients
- **How it showed:** `python -m venv` was run on a `.venv` that was a Python installation.
- **Cause:** "No virtual environment" was handed over to commands that make one there.
- **Fix:** A `.venv` that holds files and is no virtual environment is refused ([design](../what-may-stay-in-a-tree.md#deletion)).
- **Test:** `tests/install/test_existing_environments.py::test_no_environment_is_made_in_a_folder_that_holds_something_else`
- **Cost:** None known.
- **Attempt to break it:** An independent tester found that the refusal [also hit a `.venv` with only a `.gitkeep`](install-refuses-placeholder-venv.md). No real conda was tried.
