# Twelve real projects, with default options

`compare install` timed composed projects with scripts off, which keel lays alone. Of 22 public repositories only 6 are such a case with default options, so the manual's figures described the rare path.

## Where the projects come from

- **Lockfiles copied from repositories into ours:** megabytes of other people's files, and no source for an editable project to build. Not done.
- **Cloning at a pinned commit:** needs a host that CI and the timing machines do not reach.
- **Chosen: releases on PyPI and npm.** Many sdists hold the whole repository, with `uv.lock` and a front end's `package-lock.json` or `pnpm-lock.yaml`.
  Of 17 sdists that were opened, 10 had a lockfile. npm's tarballs have none, so `firebase-tools` is resolved as of a fixed day. We keep only names and versions.

The halves were chosen before any timing. Only the tuning half has a monorepo, and it has Airflow's login page twice, once for each installer. Build backends are not pinned, as in real life.

## What went wrong first

- pnpm 12 asks for the date of every locked package, those of other platforms too, and refuses any under a day old. A publish is dated today, so the files are now
  back-dated as an import does it. A package of another platform that the registry lacks gets an empty stand-in.
- With 0.5.0, `fastmcp` and `posting` were refused: the bug `install-vendored-copy-refuses-build`, since fixed.
- Right trees differed in pnpm's `.tmp` and `.pnpm-shared-files`, keel's `keel_build`, uv's `uv_cache.json`, the project's own path, and libraries compiled from an sdist. These no longer count.

## The runs

All have TLS, 30 ms, four cores for the client and four for its servers, and ext4 in memory. Four comparisons shared one machine of 32 cores.

One round at 3fa71902, on a quiet host. Seconds, cold and warm:

| | The installer | `keel install` | `keel run` |
|---|---|---|---|
| furo | 4.9, 4.1 | 8.1, 6.0 | 6.5, 4.2 |
| airflow-login-npm | 14.8, 12.1 | 5.2, 3.7 | 21.6, 13.7 |
| airflow-login | 2.5, 0.45 | 10.2, 5.4 | 23.5, 6.5 |
| sqlmesh | 5.2, 1.2 | 22.0, 11.3 | 50.8, 13.4 |
| flask | 0.92, 0.37 | 3.7, 1.2 | 4.8, 3.0 |
| fastmcp | 1.9, 0.59 | 7.4, 2.0 | 9.1, 4.0 |
| pydata-theme | 10.5, 7.4 | 13.6, 12.7 | 14.2, 8.7 |
| firebase-tools | 12.9, 8.7 | 18.1, 11.9 | 14.0, 11.9 |
| airflow-ui | 3.4, 0.97 | 14.9, 9.2 | 38.3, 9.7 |
| mcp | 1.9, 0.78 | 6.5, 2.4 | 8.6, 5.0 |
| posting | 1.9, 0.74 | 6.5, 2.0 | 7.6, 3.5 |
| openai-agents | 3.1, 0.82 | 8.2, 2.1 | 12.3, 4.7 |

The manual has medians of three rounds. Those of the last four rows below are of 918d92c3, on a quiet host. The other eight are of 858cdb35, on a host that took 666 s of CPU time
from the run. That run was cut off at 15 minutes, and only the medians of `furo`, `sqlmesh`, `flask` and `airflow-ui` were kept. Ranges of the shares:

| | `keel install`, cold | Warm | `keel run`, cold | Warm |
|---|---|---|---|---|
| airflow-login-npm | 0.26-0.42 | 0.23-0.33 | 0.80-2.26 | 1.16-2.34 |
| airflow-login | 4.20-5.84 | 12.5-13.1 | 11.4-12.7 | 12.2-16.2 |
| pydata-theme | 1.23-1.41 | 1.36-1.62 | 1.25-1.42 | 1.29-2.24 |
| firebase-tools | 1.29-2.17 | 1.09-1.49 | 0.94-1.33 | 1.20-1.83 |
| fastmcp | 3.75-4.14 | 3.42-3.93 | 4.89-5.18 | 5.30-6.60 |
| mcp | 3.44-4.19 | 2.68-2.95 | 4.93-5.28 | 4.99-5.85 |
| posting | 3.60-3.75 | 2.57-3.16 | 4.30-4.59 | 3.48-5.28 |
| openai-agents | 2.56-2.81 | 2.57-3.25 | 3.34-4.06 | 5.45-6.49 |

keel wins on one project of twelve. `furo` takes 0.6 s with `--ignore-scripts` beside a fleet's load, and 8 s here.
A round of all twelve, one after another, takes about 20 minutes.

## After the work on default options

69a1a75c and fe2154ce ran in turns on a separate idle machine of 32 cores, three times each with `--rounds 1`, and otherwise as above. The older one ran only the held-out half. Every tree was the installer's.
These are medians, and the shares are taken within each round. The manual has those of 69a1a75c.

Each commit ran its own harness. The newer one gives the mirror four workers, as nginx has, and its link carries UDP, so a part of the gain may be the harness's. That was not timed apart.
The processes waited 83 s in all for the host's CPU in the older commit's second round, 42 s in the newer one's first, and under 8 s in the others.

| | Seconds, cold and warm: the installer | `keel install` | `keel run` | Shares: `keel install`, cold | Warm | `keel run`, cold | Warm |
|---|---|---|---|---|---|---|---|
| furo | 4.57, 3.19 | 0.554, 0.11 | 5.29, 4.09 | 0.12 (0.12-0.17) | 0.034 (0.031-0.035) | 1.2 (1.0-1.4) | 1.2 (1.1-1.4) |
| airflow-login-npm | 14.7, 12.7 | 3.61, 1.18 | 16.1, 13 | 0.23 (0.21-0.27) | 0.093 (0.090-0.11) | 0.99 (0.95-1.1) | 1.0 (1.0-1.1) |
| airflow-login | 2.08, 0.534 | 2.31, 0.739 | 4.6, 1.46 | 1.1 (1.1-1.2) | 1.4 (1.0-1.8) | 2.2 (2.1-2.5) | 2.8 (2.7-3.0) |
| sqlmesh | 4.12, 1.14 | 3.88, 1.6 | 11.8, 2.79 | 0.87 (0.85-1.3) | 1.4 (1.2-1.6) | 2.6 (2.3-3.3) | 2.3 (2.3-2.7) |
| flask | 1.01, 0.476 | 1.65, 0.452 | 4.05, 0.913 | 1.7 (1.6-1.7) | 0.95 (0.85-1.1) | 4.0 (4.0-4.5) | 1.9 (1.9-1.9) |
| fastmcp | 2.08, 0.76 | 2.47, 0.806 | 6.8, 1.38 | 1.2 (1.1-1.2) | 1.1 (0.98-1.1) | 3.3 (3.2-3.3) | 1.8 (1.8-1.9) |
| pydata-theme | 9.04, 8.41 | 0.77, 0.124 | 10.5, 8.4 | 0.086 (0.085-0.091) | 0.015 (0.015-0.016) | 1.1 (1.1-1.3) | 1.1 (1.0-1.2) |
| firebase-tools | 11, 9.47 | 3.19, 1.2 | 12.7, 10.6 | 0.27 (0.25-0.30) | 0.13 (0.13-0.14) | 1.0 (0.99-1.2) | 1.1 (1.1-1.2) |
| airflow-ui | 3.04, 0.939 | 2.6, 0.855 | 7.23, 2.03 | 0.86 (0.81-0.91) | 0.88 (0.79-1.4) | 2.2 (2.1-3.1) | 2.1 (1.9-2.6) |
| mcp | 2.16, 0.979 | 2.17, 0.774 | 7.72, 1.61 | 1.0 (1.0-1.1) | 0.78 (0.69-0.79) | 4.0 (3.6-4.0) | 1.5 (1.3-1.6) |
| posting | 2.32, 0.844 | 2.66, 0.759 | 7.09, 1.46 | 1.1 (1.0-1.3) | 0.82 (0.70-0.90) | 3.2 (3.0-3.6) | 1.5 (1.5-1.7) |
| openai-agents | 3.9, 0.969 | 3.69, 0.879 | 9.7, 1.69 | 1.1 (0.91-1.2) | 0.91 (0.85-0.93) | 2.8 (2.5-2.8) | 1.8 (1.6-2.0) |

At fe2154ce:

| | Seconds, cold and warm: the installer | `keel install` | `keel run` | Shares: `keel install`, cold | Warm | `keel run`, cold | Warm |
|---|---|---|---|---|---|---|---|
| pydata-theme | 9.41, 7.49 | 14.6, 9.96 | 12.2, 9.85 | 1.6 (1.6-1.7) | 1.3 (1.3-1.4) | 1.4 (1.2-1.4) | 1.3 (1.2-1.8) |
| firebase-tools | 11.5, 8.54 | 18.4, 12.6 | 17.3, 12.1 | 1.6 (1.5-1.7) | 1.5 (1.5-1.8) | 1.5 (1.4-1.6) | 1.3 (1.2-1.6) |
| airflow-ui | 3.16, 0.778 | 16.5, 15.6 | 42.3, 10.3 | 5.6 (2.9-6.1) | 15.7 (15.2-20.2) | 13.6 (7.5-14.6) | 13.2 (8.8-13.6) |
| mcp | 1.83, 0.933 | 6.97, 2.5 | 10.3, 5.32 | 3.7 (3.5-3.8) | 3.0 (2.7-3.3) | 5.3 (5.1-5.6) | 5.7 (5.6-6.1) |
| posting | 1.9, 0.7 | 7, 2.38 | 8.83, 4.22 | 3.5 (3.2-3.7) | 3.4 (3.2-3.5) | 4.3 (4.0-4.6) | 6.0 (4.7-6.4) |
| openai-agents | 2.94, 0.856 | 9.33, 2.46 | 14.1, 5.3 | 2.8 (2.6-3.3) | 2.9 (2.8-2.9) | 4.3 (4.0-4.8) | 6.2 (5.9-6.3) |

| Geometric means of the shares | `keel install`, cold | Warm | `keel run`, cold | Warm |
|---|---|---|---|---|
| Held out, fe2154ce | 2.82 | 3.13 | 3.72 | 4.10 |
| Held out, 69a1a75c | 0.55 | 0.32 | 2.12 | 1.46 |
| For tuning, 69a1a75c | 0.61 | 0.43 | 2.11 | 1.74 |

The means are below 1 because of the four projects of npm. Cold, keel is quicker on two of pnpm's three, and on none of uv's five.

`target frozen` ran where time was left. Its p99 was 145 and 147 ms at fe2154ce, and **200 ms in the one run of 69a1a75c**, against a goal of 150. The harness was saturated in all three, and that run
was in the round with the 42 s. So it may be a regression, and one run cannot tell.
