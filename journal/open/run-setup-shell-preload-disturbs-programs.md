# run-setup-shell-preload-disturbs-programs

In a `keel setup` shell and under `--no-gate`, [the preloaded library disturbs some programs](../bugs/run-setup-shell-preload-disturbs-programs.md).

| Option | Why not |
|---|---|
| Preload nothing | An installer below `env -i` would go unseen: [run-setup-shell-misses-cleared-environment](../bugs/run-setup-shell-misses-cleared-environment.md) |
| Set `ASAN_OPTIONS=verify_asan_link_order=0` | It would silently hide each script's default for that variable, and so switch checks off. A script that sets it would fail as before |
| Leave the library out for a sanitized program | The shell that has evaluated `keel setup --env` has not loaded it, so nothing of keel's runs before that program's loader |

None was built. `keel run -- PROGRAM` starts it without the library.
