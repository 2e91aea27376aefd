# run-setup-shell-static-parent-installs-revoked

In a `keel setup` shell, a static program that starts uv with its own environment installs a revoked wheel. [No library or variable reaches that uv](../handing-installers-over.md#what-cannot-be-handed-over).

## The attempt

[This patch](run-setup-shell-static-parent-installs-revoked.patch) has the library hand every static program to `keel run`. With it the bug's script passes, since a script starts the tool there.

| For a static program | Without it | With it |
|---|---|---|
| Below the gate, if a script starts it | No | Yes |
| Below the gate, if the shell itself starts it | No | **No** |
| Ten starts, three times, on a busy machine | 14, 17 and 18 ms | 1,112, 1,241 and 1,132 ms |
| Keeps its process id across `exec` | Yes | No |
| `NoNewPrivs` of its children, without `CAP_SYS_ADMIN` | 0 | 1, so setuid programs fail |
| Its exit code while no mirror answers | 0 | 4 |

It was not kept. The shell that evaluates `keel setup --env` has not loaded the library, so the leak stays for a tool that a user types or a CI step names.
And every static program would pay, such as `docker`, `kubectl` and `ldconfig`.

## What is left

Only a seccomp filter or a tracer on the shell itself closes it, and `eval` can install neither. `exec keel run -- $SHELL` in a start-up file would, but not in a script that is already running.
It would also turn off setuid programs for an ordinary user's whole login. That was not built. `keel run -- bash` covers the case.
