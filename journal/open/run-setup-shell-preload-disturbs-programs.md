# run-setup-shell-preload-disturbs-programs

**Narrowed:** a `keel setup` shell [is below the gate](../shells-below-the-gate.md), and preloads nothing. Under `--no-gate`, and in a login that cannot have the gate, [the preloaded library disturbs some programs](../bugs/run-setup-shell-preload-disturbs-programs.md).

| Option | Why not |
|---|---|
| Preload nothing | An installer below `env -i` would go unseen: [run-setup-shell-misses-cleared-environment](../bugs/run-setup-shell-misses-cleared-environment.md) |
| Set `ASAN_OPTIONS=verify_asan_link_order=0` | It would silently hide each script's default for that variable, and so switch checks off. A script that sets it would fail as before |
| Leave the library out for a sanitized program | The shell that has evaluated `keel setup --env` has not loaded it, so nothing of keel's runs before that program's loader |

None was built. `keel run -- PROGRAM` starts it without the library.
