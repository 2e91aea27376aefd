# run-poetry-plugin-runs-revoked

- **Found by:** an independent tester of the clients.
- **How it showed:** After a plug-in in a project's `requires-plugins` was installed and then revoked, `poetry install`
  ran it and exited 0.
- **Cause:** Poetry keeps those in `.poetry/plugins` and loads them before any command. That folder was not judged.
- **Fix:** It is judged before every command without `--no-plugins`, and after an install. Commands that install
  nothing, such as `poetry run`, start without fresh metadata unless this machine knows of a stop, as `uv run` does.
- **Test:** tests/installers/test_python_places.py::test_poetry_does_not_load_a_stopped_plugin_of_its_project
  and test_poetry_runs_with_a_sound_plugin_without_fresh_metadata
- **Cost:** In a project with plug-ins, every Poetry command asks a mirror first. Changing `requires-plugins` is no
  repair by itself, since Poetry would load the old ones first: the folder must be deleted, as the refusal says.
- **Attempt to break it:** An independent tester compared twelve commands with and without a sound plug-in, among them
  `poetry run` with input, a signal and a nested pip or uv. The exit codes and the program's environment were the same.
  A revoked plug-in did not run by Poetry's path, from a subfolder, or with `-C` or `--project`, and no file was
  removed. `poetry --no-plugins install` exits 3 once it has ended. The folder was laid out by uv, not by Poetry. The
  first test fails without the fix.
