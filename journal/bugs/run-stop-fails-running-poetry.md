# run-stop-fails-running-poetry

- **Found by:** an independent tester
- **How it showed:** A stop of an unrelated package failed a `poetry install` that was downloading or building.
- **Cause:** It discarded each folder in Poetry's cache that had a file other than a wheel, and Poetry works in those.
- **Fix:** It discards only the stopped files and the built wheels.
- **Test:** tests/installers/test_eviction.py::test_a_stop_leaves_poetry_the_folders_in_which_it_is_working
