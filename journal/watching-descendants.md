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

## The shells of `keel setup`

Such a shell has no launcher above it, and nothing watched it.

| Option | Verdict |
|---|---|
| A watcher below each shell | Not built. It would show in `wait` or hold a session's descriptors, and each takes one of a user's 128 inotify instances |
| A thread of the agent | Not built, since the agent may be busy for longer than uv runs |
| **One child of the agent, for all shells** | Chosen. It starts with the first and ends with the last. Idle, it took 11 MB and 1.3% of a core, on a machine at load 65 whose programs kept waking it |

The shell is the ancestor that reads the output of `keel setup --env`. The parent would not do: that is the subshell of `$(...)`, or any program that only
wants the text. A file for each shell tells the next agent. A shell is open for weeks, so past 5% of a core the watcher only polls.

With a revoked wheel, below `env -i` in an interactive bash on a terminal, at that load:

| What was typed | Result |
|---|---|
| A script that starts uv with the file | Ended before it installed, 10 of 10 |
| pip with the file | Ended, 3 of 3 |
| uv with the file | Ended in 5 of 10. Once it gave 0 and the package was taken out. **4 times it gave 0 and the package stayed** |
| uv, which resolves it as a dependency | Taken out afterwards, **with exit 0**, 3 of 3 |

So **run-setup-shell-keeps-cleared-exit-code stays open**, for the last two rows. A shell with job control would go on without a job that is stopped, so that uv is
vetted as it runs, and may be gone first. And only a launcher can change the exit code of what has ended. Two ways on were not built: stopping the shell together with
its job, which `su` or `sudo` above it would act on, and ending every cleared installer in such a shell, which refuses valid work.
A later tester looked for a small fix and found none: what uv will resolve is known only once it has, and by then the shell may have its exit code.

## A shell that outlives its agent

At first the watcher ended with its agent. After a kill or `keel agent --stop`, a cleared pip installed a revoked wheel with exit 0, until a shim started the next agent.

| Option | Verdict |
|---|---|
| Start another agent as soon as one is gone | Not built. It would undo `keel agent --stop`, and an agent that dies as it starts would be started without end |
| End every cleared installer while there is no agent | Not built. It refuses valid work |
| **Keep watching, and start an agent for an installer that is noticed** | Chosen. A shim does the same |

The settings come from the file that the last agent wrote for that shell. Each watcher puts its id in the link `run/shell-watcher`. One whose agent is gone
ends once the link has another id or is erased, or its last shell has ended. Two may notice one installer meanwhile, which the agent vets once.

If no agent can be started, the installer goes on unjudged. One that is typed at the prompt cannot be stopped, and now has the agent's start as a further lead,
so it belongs to the open bug above. What an installer leaves is not judged if the agent dies while it runs.

## What it does not cover

- Another user's process cannot be read, and a daemon has left the tree.
- What a cleared installer resolves by itself has been on the disk, and its scripts have run, before it is taken out.
- **run-library-path-hides-script-default and run-pythonpath-hides-projects-default stay open.** A default applies only to an empty variable, so the hooks
  would have to go, and with them the only guards that make a process wait and the only ones in a `keel setup` shell. `LD_PRELOAD` would pause every program, and has defaults too.
  That would trade a leak for a refusal.
- **run-pythonpath-fails-valid-installs stays open for Poetry.** A guard in a variable cannot be lifted from outside. Poetry has no setting that names a file which it reads
  before an install, but for its folder of settings, to which `poetry config` writes. Without the guard its environments would lie in the vetted cache, which a stop erases.
