# Building Python packages beside the download

## The problem

Every real uv project is itself an editable package, and many have an sdist. keel laid the wheels and then ran `uv sync` under `keel run`, which took 3.3 to 4.4 times uv's own time
([twelve real projects](twelve-real-projects.md)). Everything was in series: the download, the agent's start, uv's start below the gate, the build's requirements through the proxy, the build, and a last judging.
With nothing to do, uv was still started: 0.5 s against uv's 0.1.

## The rule

A build is isolated, so it needs nothing of the tree. keel runs it beside the download, below the gate, and stages its wheel with the others before the one verdict.
It takes a build over only where the newest allowed release of each requirement satisfies all of them, since every resolver then gives that answer.
Any doubt or failure gives no wheel, and that package goes to the installer as before. So no new error message is needed, and a failing build runs twice.

The judges are the real uv and pip: equal trees, and a `uv sync` that finds nothing to do. A toy backend writes its build's packages into its wheel, so a seeded comparison
also checks the choice of requirements. It found no difference in 20 seeds of 10 projects.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who starts the hooks | The command, on the pipeline's orders | The agent has another cgroup, terminal and gate |
| A build's environment | Laid from the store for each build, then deleted | A kept one needs locks, a budget, erasing, and a check for what an earlier build has added |
| Its bytecode | Compiled from the store on all cores while the gate starts, and kept there | Keeping what the hook itself had compiled (84a26aa7, removed in 5158c2da) could serve only the same project, since the build could have changed it. Compiling all of setuptools takes 0.42 s, once |
| An sdist's wheel | Kept under the sdist's digest, with its build's requirements and a mark in the caches of `keel run` | In those caches alone, a stop of the sdist would not erase it. In the store alone, a stop of a crate that the build had downloaded would not reach it |
| An editable project's wheel | Built for each new folder | It names the folder, and no standard says what else a backend reads |
| Whether an installed folder stays | uv's rule, and its files match their RECORD | keel's receipt ends at a restart, which would compile a C++ project again |
| `uv_build` | uv's own `build-backend` command, with no gate | Through the hooks it needs the gate and a download, for what uv does in milliseconds, and `WHEEL` names another version |

## Results

`compare install --real NAME --tls --rounds 1` three times at 8eb13b23, on a separate machine of 32 cores that ran four comparisons at once, with trees in tmpfs. Its host was busy in the
second and third run. Shares of uv's time, with ranges. "Before" is from [the earlier entry](twelve-real-projects.md), on ext4. The goal was 0.9, and no project meets it.

| | Cold, before | Cold | uv, s | Warm, before | Warm | uv, s | Nothing to do |
|---|---|---|---|---|---|---|---|
| flask | 4.4 | 1.70 (1.64-1.78) | 1.00 | 3.3 | 1.16 (1.15-1.24) | 0.32 | 0.89 |
| fastmcp | 4.1 | 1.30 (1.14-1.39) | 1.77 | 3.6 | 1.18 (1.04-1.52) | 0.57 | 0.75 |
| Held out: mcp | 3.6 | 1.22 (1.10-1.50) | 1.66 | 2.8 | 1.08 (0.96-1.17) | 0.60 | 1.06 |
| Held out: posting | 3.7 | 1.32 (1.30-1.60) | 1.83 | 3.1 | 1.07 (1.03-1.22) | 0.78 | 1.21 |
| Held out: openai-agents | 2.6 | 1.15 (0.91-1.21) | 3.49 | 3.1 | 1.22 (1.11-1.40) | 0.62 | 0.92 |

The median warm install is within 0.2 s of uv's. The median cold one is 0.3 to 0.7 s behind, so the rule of 0.2 s is missed too.
With fastmcp's pins and `-e .` as requirements, pip took 23.4 and 24.4 s cold, and 20.5 and 20.6 s warm. keel took 3.7 and 1.1 s in one run, on a shared machine.

What each step gained, from two to four runs on a shared machine with a load of 20 to 70. Other parts of keel changed meanwhile, so only the traced waits belong to one step alone.

| Step | Gain |
|---|---|
| Building beside the download | fastmcp from 7.0 to 4.3 s cold, and from 2.2 to 0.68 s warm. With nothing to do, from 0.45 to 0.11 s |
| Starting the gate on a guess, with a runner that is no file of keel's environment | flask's gate is up after 1.3 s, from 2.1 |
| No second question about unlisted packages | Judging the project's folder takes 180 ms, from 300 |
| Asking the backend beside a repeated build | It hides one process of 130 ms for hatchling, and 45 ms for flit |
| Laying a repeated build's requirements in one step | In a first warm install of fastmcp, its environments are ready after 270 ms, from 800 |
| Bytecode for the backend from the store | The hooks of fastmcp's two sdists take 1.3 s, from 2.05 |

## Where the time goes, and the floor

Single traces of flask on the shared machine, in milliseconds from the start. uv took 840 cold and 340 warm.

| | Cold | Warm | What it waits for |
|---|---|---|---|
| The agent has answered `keel run` | 600 | 137 | Cold: the agent's imports, on cores that the download fills. Warm: Python's start and a round trip |
| The runner is up | 1,360 | 182 | Cold: the gate judges the Python's own packages, and then the project's `PKG-INFO`. Each is unlisted, and takes five or more round trips |
| The hook has ended | 1,580 | 292 | 100 ms of that is importing flit, as under uv |
| The command has ended | 1,690 | 326 | The last verdict, and the commit |
| All wheels have arrived | 810 | 126 | They are not on the critical path |

A git checkout has no `PKG-INFO`, so 330 ms of the cold figure come from taking the projects out of their sdists. That was not tuned away.

**The floor with a gate.** Nothing may run before the gate is up. Warm, that is two starts of Python and a round trip, about 110 ms, and the hook takes 110 more: 0.7 of uv's time with the commit.
Cold, the wheels alone take 1.5 s of CPU, the gate and the hook 0.5, and the agent an estimated 0.6. On four cores that is 0.65 s if none is ever idle, or 0.8 of uv's time. In series, the agent's start, one question and the hook take about 0.8 s, which is uv's whole time.
So 0.9 cold needs a gate that is answered by the install's own client, which has its beat and its connections about 0.2 s before the agent. That was not built.

## Left to the installer

Git and URL dependencies, a folder beside a second lockfile, and [the other cases](../spec/installers.md#builds) still start uv or pip after the wheels are laid. Only the agent's start overlaps the download there. That was not timed.

Poetry, PDM and Pipenv still do their whole install under `keel run`, and are then started once more to name their environment. For 50 packages under Poetry, in three alternating runs
at a load of 120 to 160, keel took 11.1 s (9.2-11.9) cold and 7.1 (6.3-7.2) warm. Poetry alone took 6.9 (6.2-7.0) and 4.9 (4.8-7.3). Two earlier runs disagreed on which is faster.
Laying `poetry.lock` as uv.lock is laid would be the remedy, and was not begun.

## Wrong guesses and faults on the way

- Any requirement that named a pre-release went to the installer. A trial of seven small projects with real backends (setuptools, Cython, Poetry, PDM and Hatch) showed that this took every project with setuptools-scm, which needs `vcs-versioning>=2.5.0.dev0`.
  Now only a newer pre-release that fits does so, and all seven give uv's tree.
- The built wheel was hard-linked from a scratch folder. Deleting that changed each file's ctime, so the next install built everything again.
- The runner was started with keel's own Python, and the hooks from keel's own files. The gate then judged every package of keel's environment first: 0.6 s cold.
- A shorter switch interval in the agent was expected to help the builds past the threads that lay the tree. It gave 0.64 s against 0.66, within the noise of nine runs each.
- After Ctrl-C the command reported its killed hook as a failed build, and the agent committed the other wheels. A test caught it in one run of two.
- sdists were unpacked with `tarfile`'s filter, which Debian 12's Python 3.11.2 lacks. Since any failure goes to the installer, that showed only as a slow install, to an independent tester. keel now writes the members itself.
