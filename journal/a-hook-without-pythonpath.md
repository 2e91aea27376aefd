# A hook without PYTHONPATH

## The rule

keel leaves `PYTHONPATH` as it is. The one exception is the pip of `keel install --ignore-scripts`, whose hook forbids builds and must not depend on a C compiler.

## The problem

A hook undoes what keel's variables change for requests and urllib. It came by `PYTHONPATH`, which had two faults. Any value hides a project's default for that variable, so programs imported other code.
And a Python under `-I`, or with the variable replaced, lacked the hook and failed TLS.

## Options

| Option | Outcome |
|---|---|
| Search a command's files for defaults | It was there, and missed a `make` in a script. Deleted |
| Set `PYTHONPATH` and the bundles only for installers | Not built. A tool that keel does not know would no longer trust the agent, and [urllib would again give up on a starting server](bugs/run-wait-for-server-gives-up.md) |
| Have the gate answer an open of certifi's bundle with keel's CA added | Not built. A copy of that package would keep the CA |
| `PySys_AddAuditHook` from a library's constructor | Not built. Its entry is allocated before Python chooses an allocator, and `-X dev` would free it with another |
| **`Py_AddPendingCall` from [the gate's library](restarting-paused-calls.md), at a Python's first open** | Chosen |

The library knows a Python by weak symbols, so no name counts. The hook runs in a namespace of its own and imports nothing: `sys.path`, `dir()` and the number of modules are as without keel.
Under `--no-gate` the library is preloaded beside the trigger. musl's loader reads no list of the gate's, so on a machine with only musl it is in `LD_PRELOAD`, and there hides a script's default for that variable. That was not run on such a machine.

[What is left](open/run-bundle-overrides-ca-without-hook.md).
