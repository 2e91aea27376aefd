# Shells below the gate

## The rule

A shell that evaluates `keel setup --env` is below the gate from then on, with all that it starts. Nothing depends on recognising an installer.

- A login always gives a shell. Until the gate is ready to serve, the shell is unchanged. Nothing is replaced by `exec`, so a sourced profile keeps its caller's commands.
- A setuid program is started outside the gate, by any name or path. So is `keel run --no-gate`, for `io_uring`.
- A shell that cannot be put below the gate says so. A script then ends, and in a login or a sourced file installers refuse. `keel setup --no-gate` gives the cover of 0.5.0.
- Without fresh metadata every program starts, and [installs are denied](commands-in-an-outage.md).

## The problem

Such a shell had [a preloaded library](handing-installers-over.md) that recognised installers. A static tool that started uv with its own environment got past it, and so did a renamed copy of Yarn's script.
Both installed a revoked package with exit 0. The library also disturbed other programs, and pip as a library was refused. The journal said that `eval` can install no filter. That was wrong.

## How a running shell gets the filter

| Option | Outcome |
|---|---|
| `exec keel run -- $SHELL` in the start-up file | Not built. It loses a script's remaining commands, and a broken keel would end the login |
| A module for bash's `enable -f` and zsh's `zmodload`, which installs the filter in place | Built, and its 20 tests passed. But dash, the `sh` of Debian, loads no module, and the gate is then no ancestor of what it judges: see the next row |
| **The same module, with the shell going on in a fork below the gate** | Kept for where the next row cannot be had. Under Yama, as on Ubuntu, only an ancestor may read a process's memory, and `PR_SET_PTRACER` is not inherited |
| **A command of the shell's that traces it for five or six system calls** | Chosen first. It works for any shell, needs no C compiler, and the shell stays the same process. It replaced the module's way in place |
| Having dash open its own `/proc/self/mem` for a child, where Yama forbids tracing | Not built. It would get round a rule that the machine's owner has set |

The tracer stops the shell in its `wait`, makes it connect a socket, install the filter and send the listener, and lets it make its own call again. The filter comes last of all that can fail.
A throwaway fork tries the filter first, since an ordinary user's shell gives up `NoNewPrivs` for good. The registers are those of x86-64, so on ARM64 only bash and zsh have a gate.

In the fork, the first process stays as a stand-in: it passes signals on, follows the shell's folder for terminals that show it, and ends as the shell does.
It is still not the same. `$$` names the stand-in in bash, and the shell cannot `wait` for a job that it started before the `eval`.
An independent tester found that `kill $$; echo` went on and exited 0, since the signal came too late. bash now gets a function `kill` that sends it straight to the fork.
Changing `$$` instead would break `kill -- -$$`, and the names of files that a script has already made.
This machine has no Yama, so the fork was tested by `KEEL_NO_PTRACE=1` and in a sandbox that denies `ptrace`.

## What a shell needs that a command does not

| Need | Answer | Rejected |
|---|---|---|
| Exit 3, settings and fetching ahead for an installer that is started by its path | The gate has it paused before its first instruction, and overwrites the next ones with an `execve` of the launcher (`gate/replacing.py`). That works for a static program and below `env -i`. If the kernel refuses the write, the installer runs in place and is judged all the same | Keeping the preloaded library, with its side effects. Tracing, which fails below a debugger |
| A refusal at once, not at logout | Each program without a launcher counts as a command. A denial is written to its standard error, and what it has laid is judged and taken out when it ends | One command for the whole shell. It would report days later, and grow for as long |
| An exit code for such a program | Only its parent gets that, so it stays the program's own. One that reads a stopped package which it has just laid is killed | Pausing `exit_group`, which a signal could make return |
| `sudo` by its path, and other setuid programs | The same overwriting starts the stand-in of `gate/outside.py` | A list of names, as below `keel run` |
| `sudo` in tmux, whose panes have other sessions | It gets a new terminal, and the stand-in copies between the two | Nothing: it asked for the password on the wrong terminal |
| A gate that is killed | A second process holds the listener and takes over. In the fork it could not read the shell, which is then ended with a message | Ending the shell in both cases |
| The agent | It is always started outside the gate, also the one that `keel agent --stop` leaves on the port | |

The shell is no command of the agent's, so an open terminal keeps no cache from being pruned.

## What is left

- A shell that starts below a gate keeps that gate and its cluster. An installer of another cluster still gets its own judge, through its launcher.
- An open shell's gate runs the code of the keel that started it. Open new shells after an upgrade.
- The overwriting has code for ARM64, which has not been run.
- zsh 5.9 was tried by hand in both ways. No test repeats that.

## Figures

Medians of seven, alternately with dc62284d, on four cores at a load of about 60.

| | dc62284d | Below the gate |
|---|---|---|
| A bash that evaluates the line and ends | 244 ms (161 to 268) | 375 ms (245 to 389) |
| The same in a fork | 221 ms (145 to 353) | 341 ms (270 to 463) |
| That, and 300 starts of `/bin/true` | 856 ms (759 to 1,194) | 1,364 ms (1,205 to 2,201) |

Two tests once hung together at a load of about 300, both after `keel agent --stop` in a shell. Sixteen more runs did not, and the cause was not found.
That command then still started its idle agent below the gate, which it no longer does.
