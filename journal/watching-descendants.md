# Watching a command's descendants

## The problem

Every hook and leased file reaches an installer through a variable. Below `env -i`, or with `NODE_OPTIONS` and `LD_LIBRARY_PATH` both replaced,
a revoked package installed with exit 0. We wanted one mechanism outside the environment, for an ordinary user, that changes no valid command.

## Options

| Option | Verdict |
|---|---|
| A seccomp filter that reports each `execve`, or a tracer | The only ones that make a process wait. An ordinary user's filter needs `no_new_privs`: with it, a setuid `id -u` printed 65534 in place of 0. So `sudo` would break in every command |
| A lease on the installer's own file, or on `~/.npmrc` | Not built. Only a file's owner gets one, none while it runs, and it would pause the user's other commands |
| Having inotify send SIGSTOP (`F_SETSIG`) | Not built. The kernel would send it in time, but only to a process that is known beforehand or to a whole group, with the launcher in it |
| The kernel's process connector | Not built. It is silent in containers |
| A shim for `env` | Not built. It would change what `env -i` means, and miss `subprocess.run(env={})` |
| Searching the disk afterwards | Not built. A folder's date says nothing of what is below it, nor who wrote it |
| **Looking through `/proc/PID/task/*/children`** | Chosen |

A child of the outermost launcher does it, since the agent may be busy for 100 ms at a time. It looks every 50 ms, which is enough for Python's installers.
Bun is done in a few milliseconds, so inotify wakes the watcher when any program opens the system's `libdl.so.2`, `libuv.so.1` or `libgcc_s.so.1`.
`libc.so.6` would wake it for every program on the machine. It stops an installer that lacks keel's variables, asks the agent, and lets it go on. It worked as the user nobody too.

One that still has the proxy is vetted as at the leased library. One that has nothing keeps its own registry and cache, since refusing it would
refuse valid work. It is ended for what its plan is sure of, such as a local tarball or the lockfile of `npm ci`, and what it leaves is judged where it has installed.

## How often it is too late

It is a race, which a lease is not. Each cell is the number of runs in which a revoked package stayed, the script's next step used it, or the exit code was 0.
The machine had 32 cores, and these runs shared two or four with a suite of tests or with busy loops.

| Load | Bun, replaced | Bun, cleared | npm, replaced | uv, cleared |
|---|---|---|---|---|
| 50 | 0 of 40 | 0 of 40 | 0 of 40 | 0 of 40 |
| 70 | 0 of 8 | 0 of 8 | 0 of 8 | 0 of 8 |
| 160 to 200 | 0 of 40 | 0 of 40 | 0 of 40 | 0 of 40 |

The tests do not rest on that race: their installer waits in the loader, for a library from a pipe.

## What nearly went wrong

- `su`, `sudo` and `unshare` stop themselves when their child stops, and nobody would have continued them. A shell with job control would go on without it.
  So an installer is stopped only below a parent that is known to take no notice. Otherwise it is vetted as it runs.
- The watcher has its own process group. In the launcher's, it died of a `kill -9` to that group, and an installer in another session stayed stopped.
- pnpm's plan rewrites the name of the store in `node_modules`, which broke the next install of one that keeps its own. A paused pnpm 10 with `--store-dir` had that fault already.
- npm's title has lost its options. One that is noticed that late is judged only afterwards, or `npm ci --omit=dev` could be refused by chance.

## What it does not cover

- A `keel setup` shell has no launcher above it, so **run-setup-shell-misses-cleared-environment stays open**. Another user's process cannot be read, and a daemon has left the tree.
- What a cleared installer resolves by itself has been on the disk, and its scripts have run, before it is taken out.
- **run-library-path-hides-script-default and run-pythonpath-hides-projects-default stay open.** A default applies only to an empty variable, so the hooks
  would have to go, and with them the only guards that make a process wait and the only ones in a `keel setup` shell. `LD_PRELOAD` would pause every program, and has defaults too.
  That would trade a leak for a refusal.
- **run-pythonpath-fails-valid-installs stays open for Poetry.** A guard in a variable cannot be lifted from outside. Poetry has no setting that names a file which it reads
  before an install, but for its folder of settings, to which `poetry config` writes. Without the guard its environments would lie in the vetted cache, which a stop erases.
