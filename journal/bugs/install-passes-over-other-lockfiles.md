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
- **Attempt to break it:** It held for an independent tester in eight folders with `--json`. `package-lock.json` is
  still installed beside another lockfile if `packageManager` is absent, a number, npm, or an installer whose lockfile
  is missing. Yarn with a hash in `packageManager`, and `bun.lockb`, are passed over. Workspaces were only read. The
  test fails with the source from before the fix, and passed three times on busy cores.
