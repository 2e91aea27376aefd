# run-uv-active-script-keeps-revoked

- **Found by:** an independent tester of the clients.
- **How it showed:** `uv sync --active --script s.py` exited 0 with a revoked dependency in the active environment, and
  `uv run --active s.py` ran it.
- **Cause:** No environment was judged for a script, since its own lies in the vetted cache. With `--active` it uses
  `VIRTUAL_ENV`.
- **Fix:** That one is judged, as for a project. Outside a project the next step is now `uv pip uninstall`, where it was
  `uv sync`.
- **Test:**
  tests/installers/test_python_places.py::test_a_script_does_not_keep_a_stopped_package_in_the_active_environment
- **Cost:** None known.
- **Attempt to break it:** An independent tester ran `--script`, a script from standard input, and a sound script with
  and without `--active`. Nothing stopped ran, a refusal removed no file, and `uv sync --active` of the sound script
  repaired the environment. `--active` also counts where `--no-active` follows it. The test fails without the fix.
