# Around the scripts of an install

## The problem

With default options, `keel install` took [0.86 to 0.91 of pnpm's time cold, and 0.95 to 1.4 warm](round-trips-of-a-build.md#the-result). Over its own tree it took 0.5 to 0.8 s, where pnpm takes 0.1.
All processes of an install were traced, on four cores of a machine with a load of 25 to 100, with TLS, 30 ms and ext4 in memory. Only projects for tuning were. The floors are estimates.

| A cold install, in milliseconds | `airflow-login` | `sqlmesh` | Floor | What it is |
|---|---|---|---|---|
| Until the pipeline runs | 320 | 390 | 140 | Imports and the plan |
| Receiving and laying | 930 | 2,120 | 650 and 1,500 | The CPU of unpacking, on four cores. Half of all CPU is the kernel's |
| The commit and the report | 50 | 110 | 15 and 35 | Stamps, and a wait for the report's confirmation |
| Scripts | 250 | 590 | 120 | The gate read the whole tree while each script waited |
| Judging what they have left | 77 | 110 to 180 | 30 | A round trip for the signed time |

The first two rows are flat in their profiles. The last three had waits that nothing needs.

## What each change gains

Single traces, before and after.

| Change | Before, ms | After |
|---|---|---|
| Below `keel install`, the gate judges single packages for 0.2 s before it reads a whole tree. Its first question takes 26 to 36 ms, which was over the old limit of 20. The scripts of `sqlmesh`, cold | 564 | 247 |
| ...but the last pass then judges the tree's bundled packages first, one of which is unlisted | 94 | 232 |
| No wait for a report's confirmation from a mirror that is 20 ms or more away | 9 to 32 | 3 to 4 |
| A build's requirements go by the beat that the install already has, without an agent | 33 | 0 |
| The last pass knows a package by its folder's inode and its manifest's ctime, and does not resolve known paths again: `airflow-login` | 61 to 80 | 37 to 44 |
| Over an existing tree the gate starts before the plan: when its process begins, for `airflow-login` | 158 | 65 |
| No spare folders are made during scripts: the agent's CPU meanwhile, for `sqlmesh` | 800, in one warm install of two | Not traced again |

The [fix of the last verdict](bugs/install-stop-missed-before-the-commit.md) first cost two round trips, since a client that does not listen asks for a beat in each new call.

Asking the agent before starting the gate came in fe20b84c, and went in "Start the gate before asking the agent again". Warm, `fastmcp` took 836 ms with it, 820 without, and 813 before all these changes, in twelve rounds with quartiles 70 to 190 ms apart.

## The result

`compare install --real NAME --tls --rounds 1 --other`, three times on a machine of 32 cores, with four projects side by side and ext4 in memory. Each tree was the installer's. "Before" is d7207f6c and "now" is 7dbbae02, so other changes to the gate
are in the difference. The first round waited 174 s for the host's CPU. Rounds that took over 100 s were cut off, so some cells have two runs or one.

| Share of the installer's time | Cold, before | Now | Warm, before | Now | Goal | Floor |
|---|---|---|---|---|---|---|
| pydata-theme, npm | 0.083, 0.098, 0.094 | 0.068, 0.097, 0.087 | 0.014, 0.021, 0.021 | 0.014, 0.023, 0.021 | 0.6 | |
| firebase-tools, npm | 0.20, 0.22 | 0.19, 0.20 | 0.12, 0.13, 0.12 | 0.11, 0.12, 0.11 | 0.6 | |
| airflow-ui, pnpm | 0.89, 0.91 | 0.75, 0.82 | 1.06, 0.74, 1.10 | 0.95, 0.94, 1.02 | 0.6: missed | 0.6 cold, 0.7 warm |
| mcp, uv | 0.91, 0.77, 0.90 | 1.00, 0.79, 0.68 | 0.65, 0.80, 0.76 | 0.68, 0.92, 0.98 | 0.9: missed warm | 0.75, 0.7 |
| posting, uv | 1.16, 0.91, 0.92 | 0.97, 0.96, 0.81 | 0.74, 0.72, 0.80 | 0.83, 0.72, 1.24 | 0.9: missed cold | 0.75, 0.7 |
| openai-agents, uv | 0.89, 1.14, 1.15 | 0.97, 0.97, 0.94 | 0.77, 0.71, 0.66 | 0.80, 0.73, 0.69 | 0.9: missed cold | 0.75, 0.7 |
| For tuning: airflow-login | 0.70, 0.72, 0.80 | 0.65, 0.75, 0.70 | 0.75, 1.04, 1.05 | 0.89, 0.84, 0.87 | 0.6: missed | 0.6, 0.7 |
| ...sqlmesh, warm in seconds | 0.97 | 0.70 | 1.37, 1.47 | 1.13, 0.87 | | |

**Warm under uv was slower in eight pairs of nine.** 7dbbae02 still asked the agent first, and the newer keel always ran straight after uv. The twelve rounds above, in random order, show no difference. The cause is not known.

| Over its own tree, in seconds | pnpm | Before | Now | Floor |
|---|---|---|---|---|
| airflow-ui | 0.10, 0.09, 0.06 | 0.52, 0.66 | 0.61, 0.50, 0.45 | 0.3 |
| airflow-login | 0.08, 0.04, 0.04 | 0.64, 0.50, 0.47 | 0.51, 0.35, 0.39 | 0.3 |
| sqlmesh | 0.11, 0.09 | 0.85, 0.66 | 0.67, 0.56 | 0.35 |

## Each target

| Target | Measured | Floor | What was tried |
|---|---|---|---|
| npm with default options: 0.6 | Met | | |
| pnpm: 0.6 | 0.75 to 0.82 cold, 0.94 to 1.02 warm | 0.6 and 0.7 | The changes above. A warm install's laying is three system calls a file, and flat Python |
| uv: 0.9 | Medians of 0.79 to 0.97 cold, 0.73 to 0.92 warm | 0.75 and 0.7 | The report and the last round trip |
| No project over 0.2 s slower | Met by every held-out run now, but for pnpm over its own tree: 0.39 to 0.51 s slower | 0.2 to 0.25 s | See below |
| 60 packages cold: 0.275 s | 0.52 s for 74, where Bun took 0.30, on the busy machine and before these changes | 0.37 s | See below |
| ...warm: 0.06 s. Nothing to do: a round trip and 40 ms | 0.095 and 0.065 s, in one such trace | 0.055 s | Nothing |
| Reports: 2% of the wait | [Met](install-reports.md#the-wait-again) | | |
| Scripts off, 1 Gbit/s, no spares, memory and bytecode | [Not timed again](round-trips-of-a-build.md#each-miss-beside-its-floor) | | Nothing |

## What was not built

**Keeping a finished build.** Only that gets within 0.2 s of pnpm over its own tree. But the manual has promised since 0.4.0 that scripts run again on a fresh tree, because [nothing knows what a script has read or written](what-may-stay-in-a-tree.md#scripts).
With it, a changed Prisma schema or a deleted browser would outlast an install that says "Verified". `--ignore-scripts` already keeps such builds, and names them.

**Asking as the process starts.** For 74 packages the request leaves after about 215 ms, and the last byte comes 200 ms later: the largest file needs six round trips on a new connection, as it does for Bun.
So an earlier request would gain all of its lead. But the plan's keys are ready only 40 to 75 ms before the client is, and that is the most that a second, smaller client could gain. The 423 modules of a pnpm install take 164 ms at best, and none over 3.

**Receiving in C.** By `perf`, all Python in the command is 13 to 14% of a cold install's CPU, imports included. Clearing fresh pages is 17 to 18% on this virtual machine.
Inflating a large file straight into its mapped destination might save a part of that. It was not tried: a full disk would be a signal and no error.
