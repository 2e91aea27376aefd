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
