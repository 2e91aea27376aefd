# install-ignore-scripts-runs-builds

- **Found by:** a trial as a new user would make it, on real projects
- **How it showed:** With `--ignore-scripts`, a whole hand-over ran the checkout's build backend.
- **Cause:** `--no-build` and `--only-binary` do not cover editable trees, and a checkout can override them.
- **Fix:** uv also gets `--no-install-local`. Where an installer could still build, the install is refused with the cause ([design](../what-may-stay-in-a-tree.md#scripts)).
- **Test:** `tests/install/test_existing_environments.py::test_nothing_is_built_without_scripts_when_the_installer_does_it_all`
- **Cost:** Unpinned requirements with a path or URL are refused under `--ignore-scripts`. A uv without that option fails there.
- **Attempt to break it:** An independent tester tried an archive by its bare name, `PIP_NO_BINARY` with `PIP_FIND_LINKS`, and `PIP_CONSTRAINT`. The last [still built](install-ignore-scripts-builds-constraint.md). Also, `--no-install-local` makes uv uninstall the project itself, which is [open](../what-may-stay-in-a-tree.md#still-open).
