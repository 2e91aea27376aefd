# install-broken-venv-empties-base-python

- **How it showed:** During a run of the tests, the machine's own Python lost all its packages but pip and setuptools, and gained the tests' `leaf`. An engineer who used it noticed.
- **Cause:** `test_a_broken_environment_is_made_anew_and_another_folder_is_left_alone` removes `.venv/pyvenv.cfg`, and keel handed that project to uv. `.venv/bin/python` is then the base Python itself.
  uv takes its prefix for the project's environment, as `uv sync --dry-run` on a copy showed, and syncs that. The test only looked at `.venv`, so it passed.
- **Fix:** `keel install` refuses such a folder, and says to remove it. A folder that is a whole Python, such as `/usr/local` or conda's, still goes to uv.
- **Limit:** A project that goes to uv for another reason before its environment is looked at was treated as uv alone treats it, until [a later fix](install-handover-empties-base-python.md).
