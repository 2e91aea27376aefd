# The gate's loop and processes

## The rule

Below `keel run`, every open for reading, start of a program, mkdir and rename waits for one loop, which finds the file that is meant and asks the judge.
What the loop cannot see goes on, and is named at the end. What it sees and cannot get judged is denied. Where it could see nothing, the
command does not start. It is no sandbox: a process can change a path after the loop has read it.

## The problem

Hooks, forecasts and option readers bred three quarters of the bugs of `keel run`. A prototype with a seccomp listener needed none of them.
Landlock is blind to content, and fanotify needs root.

## Who is whose parent

| Option | Outcome |
|---|---|
| A thread of the launcher listens | The caller waits for the launcher, and a daemon needs the listener for longer. Without a listener each open fails with ENOSYS. |
| The agent listens | Under Yama, Ubuntu's default, only an ancestor may read a process's memory. A restart of the agent would break every command. |
| A process between the launcher and the command | Chosen. It adopts orphans, so it stays an ancestor, and it ends when it has no child. |

The gate has a session of its own. Only a group of its own would have kept the command's group from ever counting as orphaned, so that Ctrl-Z could
stop a job which no shell can resume. It therefore has no terminal, and the launcher starts `sudo`. That is done only for a process with the launcher's
user, namespaces and filters, or it would be a way out of `--isolate`. At first any setuid or setgid command went outside. That took
`keel run -- ssh-agent ./ci.sh` out of the gate, so it is now a list of names.

A nested command finds the gate by an open relative to a descriptor that cannot exist, which the loop answers with a socket. A variable would be lost
below `env -i`, and a socket's name in another namespace. Keel's own commands are known by their process name, which forks inherit and an exec ends.

npm used to load its code while the agent vetted it. That process was started before there was a filter, so the warm start is gone.

## What is remembered

A clean folder is trusted for 10 ms, or until the next exec, mkdir or rename. After that the loop compares the inode and ctime of the folder and of all above
it, and asks only if one differs. The prototype forgot only on those calls. It so missed a change from outside, and a rename that was announced before a read
and done after it. A ctime of the last 20 ms is not relied on, since the clock that dates files is coarse.

The loop first reported every mkdir. pnpm and Bun call it on folders that exist, so their repairs were taken for installs of the stopped version.

## Interrupted calls

A signal that arrives before the loop has received a call makes it fail with EINTR, unless the handler has `SA_RESTART`. Opens for writing and of folders
are therefore not paused. A thread that is busy for 2 to 4 ms is replaced, so that a slow verdict does not leave other calls waiting to be received.

That does not cure it. [A library now does](restarting-paused-calls.md), for most programs. Before that, on ten cores with a load of about 110:

| Program | Failed |
|---|---|
| Bare opens in a loop, under a 100 Hz timer whose handler restarts nothing | 10 and 9 of 30,000 |
| dash's `(: & exec /bin/true)`, where its own child's SIGCHLD meets the exec | 0 and 2 of 1,500 |
| The same two, with the loop's thread given turns of 100 µs by `sched_setattr` | 7 and 8 of 30,000; 1 and 0 of 1,500 |

On an idle machine, `python -m bench.gate_soak interrupts --calls 100000` lost 26 to 36 opens and 22 to 49 mkdirs, in six runs.

I expected the short turns to narrow the window on a busy machine. They did not measurably, so they are not used. Not built:

- **Adding `SA_RESTART` to each handler** would break the programs that rely on an interrupted `accept` or `read`.
- **Gating only installers' own processes** would let any other program run a stopped package, and installers start dash too.
- **Tracing each process that has such a handler**, to turn the kernel's error into a restart, would cure it. But every Python has one, and no debugger could then attach.

Every failure that the first soak could trace was an exec, which no program retries. So on x86 an exec is no longer paused. The new program is, at the call by which it sets up its first
thread, when it has no handler yet. A denial is then a SIGKILL. On ARM64 a static program needs no such call, so the exec stays paused there. That code has not been run on ARM64.
Opens remain, which the runtimes of Python, Go, Rust and Java retry. So do mkdir and rename, by which the gate learns what a command has installed.

## `keel setup`

A running shell cannot be put below a filter, and a login shell must not die with the gate. So programs hand themselves over: by a shim for each installer and for
`env -i`, by `sitecustomize`, and by Node's `--require`. A native installer that is started by its path has no such trigger yet, and the leased files still vet it.
`LD_PRELOAD` would reach most, and `/usr/bin/env -i` too. It was not built: it needs a compiler, misses static programs, and makes the loader warn in every 32-bit
program and every container that inherits the variable.

A SIGKILL of the agent and its watchdog together was tried. The caches stayed open, and both a uv and a Bun by their paths installed a revoked package from them in such a
shell: `run-killed-watchdog-leaves-caches-open`. Links through `/proc` that die with the watchdog [were tried](bugs/run-killed-watchdog-leaves-caches-open.md). A trigger for native
installers would close this too.

`NO_PROXY` is still emptied. Keeping it would let a program that keel does not know fetch unlisted bytes from a source that only its lockfile names, and the gate denies
only what is stopped.

## The soak

`python -m bench.gate_soak soak --seconds 2500 --lanes 3` ran the gate with the real judge and agent, and none of the hooks, on ten shared cores with a load of 30 to 110.
Each job's whole group got SIGCHLD and SIGWINCH 100 times a second. It ended at 10,051,934 paused calls.

| Job | Runs | Failed | Calls |
|---|---|---|---|
| Cargo, Go, javac, Node, CPython's file tests, `tar` and `grep`, `cc -M` | 273 | 0 | 4,987,568 |
| A dash script of background jobs | 85 | 7 | 2,706,117 |
| mypy | 92 | 1 | 37,569 |
| `cc -O2` | 29 | 1 | 603,503 |
| git | 12 | 1 | 1,717,177 |

All 12 interrupted calls that were seen were dash's execs, in the script and at mypy's start. The C job lacked the output of a `$(python ...)`, probably for that reason, but
the message was cut off. The git job copied a file that was being deleted. A first run, with the leased files of `keel run` in place, hung: `go build` was found waiting for a lease after two
minutes. Probably each signal sent it on to the next leased file.

With no exec paused, a run of 780 s with three lanes had 29 jobs, 943,702 calls and no failure, at a load of about 160. That is a tenth of the first run's calls, and too few to show the gain.

## What it costs

A bare open took 32 µs below the C loop and 93 µs below the Python one, against 2.4 µs, in single runs on a busy machine. One thread answers, so four such loops at once took 178 µs each.
The prototype's 16 µs had no check of namespaces.

`python -m bench.gate_soak cost` on that busy machine, in seconds of alternating runs. The spread is wider than the target of 1.05, so these neither meet nor miss it.

| Build | Alone | `--no-gate` | `keel run` | Ratio of medians |
|---|---|---|---|---|
| Go's `net/http` and `go/types` | 18.5, 20.4, 20.6 | 29.3, 22.9, 20.2 | 31.2, 20.9, 23.3 | 1.14 |
| `cc -O2` | 11.4, 9.4, 5.4 | 11.0, 11.9, 5.8 | 10.7, 8.4, 9.4 | 1.00 |
