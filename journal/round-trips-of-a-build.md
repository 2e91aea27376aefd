# The round trips of builds and scripts

## The problem

With default options, a cold `keel install` took 0.86 of pnpm's time and 1.0 to 1.1 of uv's on [the held-out projects](twelve-real-projects.md). The goals are 0.6 and 0.9.
The plan was to receive in C, and to ask for bytes as the process starts. Traces of all the processes showed that the time was elsewhere: the wheels were laid at half time, and then the cores waited.

The traces are single runs on four cores of a machine with a load of 25 to 90, with TLS, 30 ms and ext4 in memory. They use only the projects for tuning.

| Milliseconds from the start, at 2787d8f7 | `flask` | `fastmcp` | `airflow-login` | What it waits for |
|---|---|---|---|---|
| The first request leaves | 310 | 460 | 350 | Imports |
| The gate is up | 1,350 | 1,430 | 1,920 | The agent's imports, and then two questions of 220 to 560 ms each |
| All bytes have come | 900 | 1,360 | 1,180 | |
| The builds have their requirements and bytecode | 815 | 2,115 | | Three levels of listings and wheels |
| The tree is laid | | | 1,780 | In another trace, one tarball by itself for the last 200 ms |
| The hooks or scripts have ended | 1,560 | 3,110 | 2,350 | 35 to 290 ms for each of the gate's questions. Hatchling ran twice |
| The command has ended | 1,670 | 3,300 | 2,450 | A round trip for a recent beat, the receipt, and the judging after scripts |

## The rules

**The gate passes what is unlisted, so it needs no confirmed absence.** A client catches up before it calls anything unlisted, lest a lagging mirror refuse a new release. The gate acts only on stops.
So an unlisted package now goes by any fresh beat, as an allowed one does. A hold is still confirmed, and each command still catches up as it starts. `keel check` and installs confirm as before.

**The agent takes over the facts that another process of its home has saved,** as it does when it starts. One counts only if records tie it to the newest beat and doubt none of its files.

**Hatchling's usual requirement is a guess that is checked.** For an editable wheel it asks for `editables`, so keel lays that at once, and asks beside the build. Unless the answer is just that, the wheel is dropped
and the build is done in turn. A project that configures hooks gets no guess. This is knowledge of one backend, which four of the benchmark's five uv projects use. Other backends gain nothing from it.

## What each change gains

These are waits in single traces, before and after. They overlap, so they do not add up.

| Change | Before, ms | After |
|---|---|---|
| A question about unlisted Python packages asks for a version's and a project's own leaves with its files, and does not catch up: two round trips for five or six | 220 to 360 | 75 to 90 |
| The agent has the install's facts: a question about a package with a script | 70 to 100 | 6 to 27 |
| ...and the verdicts on its whole tree | 115 | 6 |
| `editables` is laid with Hatchling: its hooks | 840 | 310 to 430 |
| A first build's environment is judged while its bytecode is made | 75 to 350 | None left to wait for, unless the bytecode is ready first |
| The last beat is asked for while the tree is finished | 33 to 45 | 14 |
| Wheels with a file of 32 to 64 MiB, as Ruff and uv have, skip zlib and the unpacked store | 160 of CPU in zlib, for Ruff | None |
| Room for inflating goes by a tarball's stated size, and is larger for a small plan: the time for which one tarball is laid by itself | 200 | 20 |
| The installer's notes are read only for the packages that are asked about: the judging after scripts | 77 | 54 and 73, in two traces at twice the load |
| The agent does not load its HTTP server for an install's builds | 100 to 150 of CPU | None |

Not measured by themselves: large files start before the pipeline has loaded; the next level's listings are asked for as soon as a wheel names them; a build's folder is removed in the background; and upstream's pages of one level
come in one request, where each took its own round trip. The benchmark cannot show the last, since its packages are published and have no pages.

The traces also showed a leak. The process that plans ahead began `uv venv` and ended without waiting, so the install ran it again, and each first install could leave an empty environment in the temporary folder.

## Steps on an idle machine

Cold installs in turn, with four cores each, against the servers of `compare install --tls --pause`. Four projects shared a machine of 32 cores. The trees were not compared.
Seconds, as medians with ranges. "No sdists" is `fastmcp` with those two taken out of its lockfile, which is like most projects of Hatchling.

| Five rounds | `flask` | `fastmcp` | `airflow-login` |
|---|---|---|---|
| The installer | 1.02 (0.95-1.12) | 2.06 (2.04-2.25) | 2.17 (2.15-2.91) |
| 2787d8f7 | 1.59 (1.57-1.80) | 2.51 (2.27-2.73) | 2.14 (1.84-2.24) |
| With the changes above, but for the HTTP server, the earlier listings and the leak | 1.35 (1.20-1.57) | 1.97 (1.79-2.19) | 1.78 (1.66-2.11) |
| ...and unpacking threads at nice 7 | 1.32 (1.23-1.60) | 2.02 (1.83-2.27) | 1.89 (1.66-1.94) |
| ...or no bytecode for backends, which changes nothing under pnpm | 1.49 (1.42-1.61) | 2.04 (1.98-2.14) | 1.71 (1.52-1.77) |
| ...or Python's usual switch interval | 1.35 (1.23-1.40) | 1.81 (1.78-2.02) | 1.75 (1.69-1.82) |

| Eleven rounds | `flask` | `fastmcp` | No sdists | `airflow-login` |
|---|---|---|---|---|
| The installer | 1.02 (0.94-1.47) | 2.08 (1.96-2.25) | 1.80 (1.62-2.15) | 2.19 (1.70-2.39) |
| a7467598, which has all of the above and an agent that starts sooner | 1.25 (1.07-1.33) | 1.87 (1.67-2.03) | 1.50 (1.37-1.60) | 1.63 (1.36-1.79) |
| The agent proves the Python's packages and the project's as it catches up, and loads the code of installs later | 1.13 (1.06-1.27) | 1.84 (1.58-2.11) | 1.44 (1.35-1.68) | 1.60 (1.33-1.89) |
| ...and unpacking waits for the builds' requirements | 1.13 (1.05-1.21) | 1.91 (1.60-2.19) | 1.39 (1.26-1.55) | 1.60 (1.39-1.84) |
| ...or its threads are at nice 9 | 1.15 (1.01-1.33) | 1.85 (1.71-2.06) | 1.39 (1.25-1.60) | 1.56 (1.26-1.77) |

## Wrong guesses

- **Putting the builds first.** Beside busy threads, a listing takes 100 to 200 ms where a round trip takes 30. Holding all unpacking back cut the chain from 1,080 to 700 ms in one trace, and the install by a tenth in six rounds on the busy machine.
  On the idle one it gained nothing: the cores idle meanwhile, and the work then competes with the hooks. It came in 5ec50d09, and went in 110b1e21. A lower priority for those threads did no better.
- **Judging every build's environment ahead** made a warm `flask` slower: 0.57 s against 0.43. It asked about a package that Flit vendors and never imports. Only a first build does so now.
- **More room for inflating.** With 20 kB less for each planned archive, `sqlmesh` took 362 to 378 MB at its peak, where the old bound gave 320 to 348. It is now 48 kB, which leaves that project 75 MiB where it had 64.
  So the goal of 300 MB is missed by a monorepo with many large tarballs, as it was before. `airflow-login` takes 209 MB, and `flask` up to 244.

## What was not built

**Receiving in C.** By `py-spy`, the event loop holds the GIL for about 150 ms to receive `fastmcp`'s 47 MB, and 60 ms for `airflow-login`'s 52. That is 3% and 2% of their CPU. [The native pass](the-native-pass.md) had found the same.
Hashing, inflating and writing are native already. No native code has changed here.

**Asking as the process starts.** In a trace of the project of 74 packages, the request left after 253 ms and the last byte came 135 ms later. But the command's own thread was importing and planning until 339 ms, and could have laid nothing sooner.
So bytes that were there from the start would save about 30 of its 408 ms. A large project would save the opening of the windows too, an estimated 100 ms. The prototype's 0.46 to 0.60 came from a process that also unpacks before Python has loaded, which
is a second client with its own choice of mirrors, TLS and layouts.

**Quicker imports.** They are flat. For the 400 modules of a pnpm install, three runs with timers inside took 189 to 202 ms of CPU:

| Unmarshalling | Modules' own statements | Classes | Finding | Reading | Extensions | Named tuples and data classes | Patterns | The rest |
|---|---|---|---|---|---|---|---|---|
| 36 | 35 | 30 | 20 | 18 | 18 | 13 | 13 | 11 |

One file of all bytecode could save finding and reading, a fifth. It would have to come with the package, since a fresh machine has no cache.

## The result

`compare install --real NAME --tls --wrapped`, three rounds on an idle machine of 32 cores, with four comparisons side by side and ext4 in memory. Each tree was the installer's.
The half for tuning is of 0a66145c, and the other is of a few commits later, in [a run of its own](what-an-installer-waits-for.md). No held-out project was traced.
"Before" is [69a1a75c](twelve-real-projects.md#after-the-work-on-default-options), on another machine of that kind and not in turn with this. The installers' own times differ by up to about a quarter between the two.

| | Seconds, cold and warm: the installer | `keel install` | Cold, before | Now | Warm, before | Now | Goal |
|---|---|---|---|---|---|---|---|
| furo | 4.57, 3.05 | 0.623, 0.178 | 0.12 | 0.14 (0.13-0.15) | 0.034 | 0.059 (0.056-0.062) | 0.6 |
| airflow-login-npm | 14.7, 11.4 | 3.98, 1.24 | 0.23 | 0.24 (0.19-0.33) | 0.093 | 0.12 (0.097-0.12) | 0.6 |
| airflow-login | 1.95, 0.546 | 1.73, 0.559 | 1.1 | 0.87 (0.73-0.93) | 1.4 | 0.95 (0.79-1.03) | 0.6: missed |
| sqlmesh | 4.07, 1.14 | 3.34, 1.42 | 0.87 | 0.86 (0.79-1.35) | 1.4 | 1.38 (0.92-1.42) | 0.6: missed |
| flask, whose run was cut off | 0.876 and 0.931, 0.346 | 1.11 and 1.17, 0.461 | 1.7 | 1.27 and 1.26 | 0.95 | 1.33, once | 0.9: missed |
| fastmcp | 1.81, 0.634 | 1.91, 0.745 | 1.2 | 0.94 (0.92-1.47) | 1.1 | 1.13 (1.13-1.18) | 0.9: missed |
| **Held out** | | | | | | | |
| pydata-theme | 8.97, 7.50 | 0.885, 0.161 | 0.086 | 0.099 (0.092-0.14) | 0.015 | 0.022 (0.020-0.022) | 0.6 |
| firebase-tools | 11.9, 8.64 | 2.22, 1.18 | 0.27 | 0.19 (0.19-0.28) | 0.13 | 0.13 (0.13-0.16) | 0.6 |
| airflow-ui | 2.75, 0.724 | 2.39, 0.840 | 0.86 | 0.91 (0.84-1.4) | 0.88 | 1.15 (1.1-1.2) | 0.6: missed |
| mcp | 1.84, 0.792 | 1.54, 0.654 | 1.0 | 0.84 (0.75-0.86) | 0.78 | 0.81 (0.77-0.83) | 0.9 |
| posting | 1.75, 0.694 | 1.48, 0.530 | 1.1 | 0.88 (0.85-0.95) | 0.82 | 0.76 (0.72-0.81) | 0.9 |
| openai-agents | 3.13, 0.820 | 3.25, 0.631 | 1.1 | 1.04 (0.91-1.3) | 0.91 | 0.81 (0.64-0.88) | 0.9: missed cold |

The gain under uv holds on two of the three held-out projects. **That under pnpm does not hold:** `airflow-ui` went from 2.60 to 2.39 s, and pnpm itself from 3.04 to 2.75.
These shares are also worse than those of the eleven rounds above, which had no pauses and fewer other installs beside them.

**Small installs measured slower than before**, by 70 to 115 ms cold and 35 to 70 ms warm for `furo` and `pydata-theme`. The project of 74 packages took 0.455 s, where [a busy machine](the-native-pass.md#all-together) had given 0.375.
The report of an install came in the same period, and took 11 ms of one cold trace. In turn with 2787d8f7, at a load of 140 to 230, cold ones were no slower: 0.550 s against 0.554 for the 74 packages
in eleven rounds, and 0.77 against 0.85 for `furo` in seven. Warm ones ranged from 0.19 to 3 s there, so that difference is unexplained.

## Each miss beside its floor

The floors are estimates from the traces and the CPU times, for a client in Python with a gate. Starting the agent and the gate takes about 0.75 s of CPU, and the agent's part of that is in no `getrusage` of the command.

| | Goal | Measured | Floor | What the floor is made of |
|---|---|---|---|---|
| pnpm, cold: `airflow-login` | 0.6 | 0.73 to 0.87 | 0.6 | 3.8 s of CPU on four cores, 0.15 s before any bytes come, and 0.12 s of scripts, which may start only after the verdict |
| pnpm, warm | 0.6 | 0.95 to 1.4 | 0.7 | [Laying, and scripts that pnpm does not run](scripts-without-a-second-install.md#where-the-time-goes): 0.37 s |
| uv, cold: `flask` | 0.9 | 1.11 to 1.27 | 0.75 | In series: the agent's start 0.4 s, two round trips, the hook 0.16 s, the last verdict and the commit |
| uv, cold: `fastmcp` | 0.9 | 0.88 to 0.94 | 0.75 | 5 s of CPU, of which about half compiles and runs the backends, and 0.3 s in series |
| uv, warm: `flask` and `fastmcp` | 0.9 | 1.1 to 1.3 | 0.7 | [The gate's start, and the hook](building-beside-the-download.md#where-the-time-goes-and-the-floor) |
| Scripts off, cold, in one round: pnpm | 0.4 | 0.74 | 0.4 | [0.7 s to make the files](the-native-pass.md#the-floor) |
| ...Bun | 0.7, then 0.5 | 1.22 | 0.7 to 0.85 | The same |
| ...uv | 0.6, then 0.45 | 0.82 | 0.5 | 0.95 s, likewise |
| 74 packages, cold | 0.275 s | 0.455 s | 0.37 s | Imports, planning and laying, on one thread. Bun's 0.21 s is the floor of a native client |
| ...warm | 0.06 s | 0.087 s | 0.055 s | Python's start, and a round trip for the signed time |

The rule that no project is over 0.2 s slower than with its installer is missed by `flask` cold, by `sqlmesh` warm, and by pnpm's projects with scripts over their own tree. 1 Gbit/s and warm installs without spares were not timed again.

What stands in the way is now CPU that an installer does not spend: three starts of Python, two of which load the whole client. An install that runs inside the fresh agent would save an estimated 0.4 s of it, or 0.1 s on four cores.
It would give up the head start and the tuned heap, and was not built.

## Where the benchmark favours keel, and where not

- The mirror has four workers and one client. With one worker, 15 handshakes of about 4 ms come in a row. `--workers` now sets that, and it was not timed.
- The client is told its mirror, and the link carries datagrams.
- Nothing has an upstream. So builds fetch no pages, and no file waits for its admission.
- The machine's Python had 103 packages in the first traces, and two from then on. Each is judged before a build, though in one request.
- Against keel: this Python is built without PGO. Node lies in keel's own environment, so the gate judges that too. And the Python projects come from sdists, whose `PKG-INFO` is one more package to judge.
