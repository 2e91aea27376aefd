# check-deep-list-without-git-leaks-private-name

- **Found by:** an independent tester.
- **How it showed:** In a tree without `.git` whose index was in `env/pip.conf`, `keel check .` asked the public upstream for the pins of `services/api/requirements.txt`.
- **Cause:** Without a repository, environments were sought only one folder up. The search also ended at a submodule, and none was made for a folder that `pip install --target` had filled.
- **Fix:** It goes up to where the check began, and past a submodule, also for such folders. `env` and `.env` count at any height, as `.venv` does.
- **Cost:** In a check of a whole home, one environment there with another index keeps the unlisted pins of all projects without `.git` from upstream, so they exit 1. An environment of another name above the checked folder is still not seen without a repository.
- **Test:** tests/intake/test_check_as_install.py::test_an_environments_index_holds_for_what_lies_deep_in_its_project
- **Attempt to break:** An independent tester tried seven layouts without `.git`. The name stayed private with `env`, `venv` and `.venv`, and went upstream with `tools/py` and `.tox/py311`, whose parent folders do not hold the list.
