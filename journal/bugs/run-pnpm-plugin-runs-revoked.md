# run-pnpm-plugin-runs-revoked
- **Found by:** an independent tester of the clients.
- **How it showed:** with a revoked plug-in in `configDependencies` that an earlier install had fetched, pnpm 10's `install` and `keel install` ran its code and
  exited 0. So did `pnpm run` and `pnpm config get`.
- **Cause:** pnpm 10 pins its plug-ins in pnpm-workspace.yaml and not in its lockfile, and loads them before it looks at its command. keel read only the
  lockfile, and nothing for a command that installs nothing. pnpm 12 locks them, but also loads them for `run`, `ls` and `add --config`.
- **Fix:** the pins in pnpm-workspace.yaml and package.json are judged before every command but `dlx`, `create` and the global ones, which load none.
- **Test:** tests/installers/test_js_tools.py::test_no_command_of_pnpm_loads_a_stopped_plugin
- **Cost:** no pnpm command can replace a stopped plug-in, so its line must be taken out by hand. pnpm 12's `config` and `store path` are refused too,
  though they load none. A pnpm that is started by its path for `config` or `publish` is not vetted, and can load what is installed.
- **Attempt to break it:** held for the usual commands. An independent tester ran both pnpms with a script's name, `exec`, `--version`, `-C`,
  `--ignore-workspace`, and by path for `run` and `install`: all were refused. `dlx`, `create` and `add -g` loaded nothing. `pnpm ls -g` is refused
  though it loads nothing, while `pnpm -g ls` works. Two ways still load the plug-in, and are open:
  [by path](run-pnpm-by-path-loads-revoked-plugin.md) and [`--global=false`](run-pnpm-global-false-loads-revoked-plugin.md).
