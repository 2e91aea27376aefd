# rollout-client-runs-no-install-script

- **Found by:** an independent tester.
- **How it showed:** The self-contained client's `keel install` exited 2, "there is no command '-ISc'", for every npm or pnpm project with an install script. Python builds fell back to uv.
- **Cause:** The runner of scripts was started by the real path of `sys.executable`. In the archive that is the program `keel`, which is a Python only under the link's name. No test installed through the archive with a script.
- **Fix:** The link is resolved only to leave a virtual environment.
- **Test:** tests/bundle/test_client.py::test_it_runs_install_scripts
- **Cost:** None.
