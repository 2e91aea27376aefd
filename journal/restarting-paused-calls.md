# Restarting paused calls

## The rule

Below the gate, a signal fails no open, mkdir, rename or `access` that a program makes through glibc. An open of a pipe or a terminal can still be interrupted, as without keel.
No variable, file or output of `ldd` shows the mechanism.

## The problem

The kernel's wait for the gate [can be interrupted](the-gates-loop.md#interrupted-calls) until the gate has received the call. If the handler lacks `SA_RESTART`, as all of Python's do,
the call fails with EINTR. Python retries opens, but not `mkdir` or `rename`. With every shell below the gate, that would have reached every program that a user starts.

An interrupted call has done nothing, so making it again is always right. The question was how to get the retry into programs.

## Options

| Option | Outcome |
|---|---|
| Pause `rt_sigreturn`, and repair the signal's frame | Not built. The frame lacks the call's number, and that pause could be interrupted in turn |
| Install every handler with `SA_RESTART`, and turn other restarts back into EINTR | Not built. A handler cannot tell a restart from a call that was about to be made |
| Wrappers in `LD_PRELOAD` | Not built. [The trigger](handing-installers-over.md) had shown its costs: it is lost below `env -i`, the loader complains below `chroot` and in a 32-bit program, and it hides a script's `${LD_PRELOAD:-...}` just as `PYTHONPATH` did |
| **Wrappers that the gate adds through `/etc/ld.so.preload`** | Chosen |

glibc's loader calls `access("/etc/ld.so.preload", R_OK)`, and reads the list if that succeeds. The filter now pauses `access` with just that mode, in the native ABI only. The gate says yes,
answers the open with the machine's own list and one more name, and answers the open of that name with its own descriptor of the library. So no file is written, the library need not
exist in the program's root, and another user needs no right to read keel's folder.

## The traps

| | |
|---|---|
| AddressSanitizer ends a program whose first library is not its own | It compares names by `strstr`, so the library's made-up name has `libasan.so` in it. A program's own `__asan_default_options` then does not matter |
| `ldd`'s output is used to copy libraries | The loader gets no list when it is the program |
| AppArmor and SELinux may forbid mapping the library | A process with another label than the gate's gets no list. This was not run on such a machine |
| Before glibc 2.34, `dlsym` is in a library that a program may lack | It is a weak symbol, and the wrappers then make the system call themselves. This was not run either |
| `mkdtemp` overwrites its template before it fails | The wrapper puts the six X back |
| The gate's own pause of `access` | It is wrapped too |

## glibc's own opens

No wrapper sees the opens behind `localtime`, `getpwuid` or `dlopen`, and glibc takes their failure for a missing file. Under a 1 kHz timer, about 1% of such calls gave a wrong answer with no error.

| Option | Outcome |
|---|---|
| Block signals around those functions | Not built. Their list has no end, and `dlopen` cannot be wrapped |
| **Wrap `sigaction`, and restart the open from a stand-in for the handler** | Chosen, on x86-64. The frame lacks the call's number, but an open shows by its arguments. `gate/_signals.h` |
| One stand-in, with a table by signal | Not built. `signal` and raw calls give the stand-in out, and it would later call the wrong handler. So each handler has its own |

ARM64 overwrites the first argument with the result, and there was no such machine to try it on.

## Figures

Without the library, the tests' Python and C programs failed in all six runs. With it, none did.

Each program's start has three more paused calls and one more library. On four cores at a load of about 60, 300 starts of `/bin/true` below `keel run` took 1,500 ms (911 to 1,722) against 1,024 (871 to 1,674) at dc62284d,
and 20 starts of Python 1,119 ms (1,006 to 1,925) against 1,127 (983 to 1,223). `keel run -- true` took 113 ms (104 to 132) against 99 (96 to 107), with the gate's other changes of this release.
Those are medians of seven, alternately. The first may be a cost of half, and has to be measured on an idle machine.

## What is left

[Static programs, and ARM64](open/run-signal-interrupts-paused-call.md).
