# run-venv-seeds-revoked-wheel
- **Found by:** an independent tester of the clients
- **How it showed:** `keel run -- python -m venv env` installed a revoked setuptools from Python's own wheels, and exited 0.
- **Cause:** ensurepip starts pip without the hook and the leased list, and only a few usual folders were read afterwards. virtualenv had the same gap.
- **Fix:** The hook has each new environment judged, and the watcher notices those that it misses. See [the design](../seeded-wheels.md).
- **Test:** tests/installers/test_python_seeds.py::test_a_stopped_seed_fails_the_command_and_is_taken_out and ::test_a_python_without_the_hook_is_noticed
- **Cost:** One question to the agent for each environment, not measured. Offline, a wait of up to 2.5 s, or 10 s on a new machine.
- **Attempt to break it:** Ran venv with two folders, with `--copies`, as a library and with `PYTHONPATH` replaced, `ensurepip --root`, virtualenv with linked seeds, with pip as its seeder and below `env -i`, and Poetry. None left a revoked pip. Seven such commands worked with nothing revoked, and four with stale metadata. Found [run-hook-breaks-own-venv-module](run-hook-breaks-own-venv-module.md). Without the fix its tests fail, the watcher's by waiting until it is ended. Only Python 3.11 was tried.
