# install-passes-over-other-lockfiles

- **Found by:** an independent tester of the clients
- **How it showed:** With `yarn.lock` and `uv.lock`, `keel install` laid only `.venv`, exited 0 and said nothing of the
  other. With `packageManager` naming Yarn, it installed a leftover `package-lock.json`.
- **Cause:** It looked only for the lockfiles that it reads.
- **Fix:** A line names another installer's lockfile, with the command that installs it. Where `packageManager` names
  Yarn or Bun and its lockfile is there, those of npm and pnpm do not count. The other language's tree is still
  installed with exit 0, since a job may want only that.
- **Test:** tests/install/test_command.py::test_another_installers_lockfile_is_named, and
  ::test_a_leftover_lockfile_is_not_installed
- **Cost:** A project that relied on the leftover is no longer installed from it.
