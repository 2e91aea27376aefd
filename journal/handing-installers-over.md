# Handing a shell's installers to `keel run`

This now applies only under `--no-gate`: [shells are below the gate](shells-below-the-gate.md), which the last section wrongly rules out.

## The rule

In a `keel setup` shell, a program with an installer's name is replaced by keel's launcher, which runs it below the gate. The trigger judges nothing and reads no
installer's options. A copy that the trigger cannot reach fails and says why, where a variable can make it. Below `keel run` there is no trigger.

## The problem

Native installers that were started by their path had no launcher. The agent paused them at leased files, and a watcher looked for those that had lost keel's variables.
So a refusal could not set an exit code, a killed agent left them unjudged, and [reading `/proc/locks`](pausing-at-the-loader.md#many-agents-on-one-kernel) stalled whole machines.

## Options

| Option | Outcome |
|---|---|
| The shell below the gate | `sudo` by its path fails, and every open fails if the gate dies |
| A hook for each runtime | It existed for Python and Node. `-I` or a script's own `NODE_OPTIONS` loses it, and native programs have none |
| A link to the caches that the kernel ends | [Tried](bugs/run-killed-watchdog-leaves-caches-open.md). It mends one bug, and fails in another PID namespace |
| A preloaded constructor alone | It misses static programs, and `/usr/bin/env -i` drops it |
| That, and handing over every exec that drops keel's variables | Not built. Each `subprocess.run(env={})` would need the agent and fresh metadata |
| **A constructor, and wrappers of exec that put the library back** | Chosen |

With a cleared environment the next constructor takes the two variables out again, so `env -i env` prints nothing. `system` and `popen` start their shell inside the C library,
so there the command is made to export them.

Starting `/bin/true` took 1,341, 1,422 and 1,285 µs of CPU with the library, against 1,304, 1,066 and 1,225 without: means of 500, alternately, on a busy machine.

## The traps

| | |
|---|---|
| musl, and older glibc | It is linked with `-nostdlib`, so it names no C library and no symbol's version. The build from Debian 12 handed over a program linked with Debian's musl, by the constructor and by `execv`. No test repeats that |
| ARM64 | It has no assembly and no system call's number. It has not been run there |
| setuid | The loader ignores it |
| AddressSanitizer | gcc's runtime refuses to start unless it is the first library. The library's `__asan_default_options` turns that check off |
| An erased or private `KEEL_HOME` | The library stays where keel is installed, or the loader would complain in every program |
| Go, which is static | The shell that evaluates `keel setup --env` has not loaded the library. `GOTOOLCHAIN` makes Go start a toolchain from `PATH` under its own first word. That is a link to `false`, which loads the library |
| A static uv, and pip as a library | A setting with an invalid value, which is the refusal's text. 0.4.0 vetted these and let them go on |
| No C compiler | Shims still work. The installers' caches are then a path that cannot be made, so one by its path fails |

## What cannot be handed over

Let a static program start `uv pip install --offline --no-config` with an empty environment, a local wheel and a cache of its own. Under `strace`, that
used the system's files, its own binary, Python and the paths in its arguments, and no file of keel's or of the user's settings.
To refuse it, keel must run inside one of the two processes, make one of them wait, or be their ancestor.

- Inside: no variable reaches the second, the first loads no library, and neither reads a file that keel writes.
- Waiting: a lease needs the file's owner and knowledge of the file beforehand, and fanotify's permission events need root. What an exec inherits and can pause it is a
  seccomp filter or a tracer. Either would have to be on the shell, and for an ordinary user either one disables setuid programs.
- An ancestor: only the parent gets the exit code, and the parent is the user's program.

An independent tester checked that argument. It holds for a setuid program too. The watcher of 0.4.0 could notice such an installer if it ran for long enough, and never for certain.
That chance is gone with it. `keel run -- bash` covers the case fully.
