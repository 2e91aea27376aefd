# Timing the release

The manual's figures came from many commits, and none had been timed in turns with 0.5.0. Here dc62284d and 0.6.0 took turns, the older first, three times each on a quiet machine with 32 cores of AMD EPYC. No run is left out.

## Installs

0.6.0 is 5b2bedf0. Three later fixes, to an unlisted pip, to the wrappers of containers and to crates with makefiles, were not in it.

0.5.0's harness has no real projects, and `--other` would put its client on a catalog in format 6, which it cannot read. So the new harness timed both, and each release ran its own cluster.
This script takes the path of a `keel`, and then `--real NAME --tls --wrapped --rounds 1 --data DIR`:

```python
import functools
import sys

from bench.compare import install_timing, installing

install_timing.KEEL = keel = sys.argv.pop(1)
installing.cluster_of = functools.partial(installing.cluster_of, program=(keel,), signers=0)
installing.install()
```

Five projects ran side by side, the longest first. Each had a fresh ext4 without a journal in memory, and four cores for its client. Their servers shared the other twelve. Every tree was the installer's.
The processes waited 168, 19 and 1 s for the host's CPU in the old rounds, and 64, 0.4 and 0.7 s in the new. So the first round of each is noisy.

Seconds, in the order of the rounds:

| 0.6.0 | The installer, cold | Warm | `keel install`, cold | Warm | `keel run`, cold | Warm |
|---|---|---|---|---|---|---|
| furo | 4.64, 3.89, 4.43 | 3.44, 3.10, 3.39 | 0.697, 0.499, 0.540 | 0.175, 0.161, 0.154 | 5.03, 4.68, 5.23 | 3.42, 3.35, 3.55 |
| airflow-login-npm | 13.39, 15.63, 15.07 | 13.77, 12.38, 12.27 | 3.83, 3.02, 2.63 | 1.46, 1.13, 1.20 | 18.62, 14.91, 14.27 | 15.01, 13.66, 12.76 |
| airflow-login | 2.02, 1.91, 2.12 | 0.612, 0.483, 0.456 | 1.57, 1.42, 1.76 | 0.745, 0.572, 0.580 | 4.42, 4.23, 4.16 | 1.70, 1.23, 1.51 |
| sqlmesh | 5.63, 4.33, 4.32 | 1.23, 0.989, 1.15 | 3.17, 3.12, 2.96 | 1.04, 1.10, 1.23 | 9.85, 8.45, 8.12 | 3.37, 2.91, 3.34 |
| flask | 1.03, 1.02, 0.980 | 0.417, 0.370, 0.416 | 1.05, 0.978, 1.00 | 0.520, 0.440, 0.446 | 2.22, 2.28, 2.29 | 0.770, 0.781, 0.864 |
| fastmcp | 1.93, 1.96, 2.11 | 0.835, 0.600, 0.628 | 1.77, 1.80, 1.76 | 0.688, 0.682, 0.780 | 3.57, 4.01, 3.79 | 1.27, 1.13, 1.22 |
| pydata-theme | 10.22, 10.04, 8.82 | 9.76, 6.89, 8.37 | 0.801, 0.730, 0.712 | 0.177, 0.144, 0.166 | 11.16, 10.45, 10.25 | 9.06, 7.92, 9.19 |
| firebase-tools | 12.07, 11.90, 11.34 | 10.50, 7.86, 8.23 | 2.75, 2.57, 2.57 | 1.04, 1.18, 0.992 | 12.99, 11.25, 12.02 | 11.10, 9.26, 11.05 |
| airflow-ui | 3.07, 3.07, 2.92 | 0.768, 0.653, 0.804 | 1.94, 2.04, 2.00 | 1.08, 0.752, 0.806 | 6.97, 6.12, 6.25 | 1.96, 1.88, 1.85 |
| mcp | 2.07, 1.94, 2.12 | 0.871, 0.978, 0.967 | 1.96, 1.41, 1.50 | 0.600, 0.694, 0.783 | 3.48, 3.39, 3.46 | 1.33, 1.56, 1.38 |
| posting | 2.54, 1.93, 2.28 | 0.943, 0.715, 0.766 | 1.84, 1.67, 1.91 | 0.714, 0.742, 0.614 | 3.84, 3.77, 4.22 | 1.36, 1.22, 1.38 |
| openai-agents | 3.90, 3.23, 4.01 | 0.814, 0.799, 0.851 | 3.44, 3.07, 3.27 | 0.724, 0.569, 0.667 | 5.74, 4.89, 5.88 | 1.31, 1.39, 1.66 |

| 0.5.0 | The installer, cold | Warm | `keel install`, cold | Warm | `keel run`, cold | Warm |
|---|---|---|---|---|---|---|
| furo | 3.82, 3.78, 4.31 | 2.56, 3.15, 2.83 | 8.92, 7.05, 6.76 | 4.60, 4.44, 4.50 | 7.43, 6.02, 6.42 | 3.79, 4.30, 4.17 |
| airflow-login-npm | 27.33, 14.98, 13.43 | 13.62, 12.91, 11.04 | 8.38, 6.18, 5.82 | 3.25, 3.20, 2.80 | 21.17, 17.39, 17.16 | 18.07, 12.38, 15.85 |
| airflow-login | 1.97, 1.86, 1.99 | 0.450, 0.491, 0.493 | 11.93, 8.40, 9.72 | 6.75, 5.45, 6.19 | 21.64, 21.41, 22.38 | 8.32, 7.58, 7.61 |
| sqlmesh | 5.92, 4.04, 4.11 | 0.851, 0.943, 1.01 | 20.64, 18.89, 18.18 | 17.85, 13.96, 14.63 | 49.30, 50.72, 50.24 | 15.77, 16.02, 16.56 |
| flask | 1.06, 1.03, 0.869 | 0.443, 0.500, 0.340 | 3.83, 3.73, 3.58 | 1.22, 1.27, 1.10 | 4.50, 4.67, 4.11 | 2.94, 2.92, 2.49 |
| pydata-theme | 9.07, 9.77, 8.46 | 7.79, 6.65, 7.04 | 25.47, 12.70, 12.66 | 13.07, 10.88, 9.64 | 15.03, 12.21, 11.34 | 11.93, 8.70, 9.81 |
| firebase-tools | 22.80, 12.70, 11.18 | 9.82, 9.07, 7.99 | 19.28, 16.18, 16.71 | 14.44, 12.07, 13.10 | 15.13, 14.04, 12.85 | 12.28, 10.93, 10.29 |
| airflow-ui | 6.36, 3.02, 2.93 | 1.22, 0.631, 0.843 | 19.93, 14.73, 14.52 | 12.35, 9.61, 10.51 | 36.22, 35.39, 33.18 | 11.28, 10.22, 10.68 |
| mcp | 1.81, 1.84, 1.98 | 0.896, 0.792, 0.812 | 6.46, 6.71, 6.72 | 2.56, 2.10, 2.08 | 9.62, 9.12, 9.46 | 5.18, 4.69, 4.50 |
| openai-agents | 3.33, 3.07, 3.55 | 0.734, 0.780, 0.965 | 7.56, 8.13, 8.32 | 2.35, 2.16, 2.31 | 10.15, 10.83, 11.21 | 5.32, 4.61, 4.78 |

0.5.0's `keel install` failed on `fastmcp` and `posting` in every round, while building an sdist, [as it had before](twelve-real-projects.md#what-went-wrong-first). That ends a project's comparison, so its `keel run` was not timed on them.

[The manual](../docs/performance.md#with-default-options) has the medians of each round's shares, and the ratios of the two releases' medians. On the held-out half alone, those ratios' geometric means are 6.2 cold and 10.2 warm for `keel install`, and 2.1 and 2.4 for `keel run`.
The one median that is above 0.5.0's is `firebase-tools` warm under `keel run`: 11.05 s against 10.93.

Against [the manual's earlier figures](round-trips-of-a-build.md#the-result), no group's mean is worse. Four cells are worse by over a tenth. They were not timed in turns, and the cause was not looked for.

| Share of the installer's time | Earlier | Now |
|---|---|---|
| `firebase-tools`, `keel install`, cold | 0.19, in 2.22 s | 0.23, in 2.57 s |
| `firebase-tools`, `keel run`, warm | 1.0, in 9.0 s | 1.18, in 11.05 s |
| `airflow-login`, `keel install`, warm | 0.95, in 0.56 s | 1.22, in 0.58 s |
| `airflow-login`, `keel run`, warm | 2.0 | 2.8, in 1.51 s |

## The fleet

`python -m bench target NAME --seed N`, where 0.6.0 is 806b3aca. The seeds were new. No run broke a promise or refused a valid install. Each has 350 to 390 cold installs, so its p99 is about the fourth slowest.

Each commit ran its own harness, since that drives the client from inside. The scenarios and their sizes are the same. But 0.5.0's agents share the load processes and their cores with the cold installs, while 0.6.0's have
[their own](a-harness-that-can-be-believed.md), on a fifth of the clients' cores. The newer one also traces each install and sends its report. So a part of the gain may be the harness's.

| ms | Seed | 0.5.0: p50, p99, the slowest | 0.6.0 | Waits for the host's CPU, s: old, new |
|---|---|---|---|---|
| `frozen` | 601 | 100, 319, 1,174, saturated | 77, **173**, 194, with warm installs up to 0.03 s late | 14.3, 2.5 |
| | 602 | 83, 177, 279, saturated | 68, 148, 199 | 5.2, 1.1 |
| | 603 | 80, 136, 148 | 66, 113, 146 | 0.3, 0.2 |
| `slow`, on a second machine of that kind | 601 | 94, 608, 1,051, saturated | 85, **272**, 353 | 6.4, 8.9 |
| | 602 | 91, 275, 487, saturated | 77, **214**, 258 | 15.4, 6.4 |
| | 603 | 86, 603, 770, saturated | 69, **204**, 270 | 1.4, 0.2 |
| `slow`, not in pairs, straight after `frozen` | 601 | Not run | 71, **245**, 261 | In that of `frozen` |
| | 602 | 78, 368, 1,169, saturated | Not run | The same |

"Saturated" means that the harness's installs waited over 25 ms for a core at p99. Bold figures miss their goals, of 150 and 200 ms.

0.6.0 is quicker in each pair. But [earlier commits of this release](the-clients-targets.md) gave 119 to 159 ms in `frozen`, with a median of 129, and 167 to 211 in `slow`, with one of 192, on other seeds.
[The change to hedges](round-trips-to-another-region.md) might have caused that, so `frozen` ran again on a third machine, in turns with the commit before it.

| `frozen`, ms | ad35266f: p50, p99, the slowest | 806b3aca | Waits for the host's CPU, s |
|---|---|---|---|
| Seed 601 | 74, 149, 172, with warm installs up to 0.03 s late | 68, 130, 164 | 3.3, 0.2 |
| 602 | 72, 148, 179 | 71, 145, 188 | 1.6, 0.3 |
| 603 | 68, 122, 128 | 71, **155**, 170 | 0.3, 0.7 |

The medians are 148 and 145, so no loss shows. One commit and seed differ by up to 43 ms between two runs, which would hide a small one. `slow` was not compared in this way, and it missed its goal in all four runs.

A run takes 60 to 90 s, and there was no time for `region`, `calm` and `dead`. The manual keeps the earlier commits' figures for the first two.

## The source's size

All lines of the tracked Python, C and Java files, with comments and blank lines.

| | dc62284d | 806b3aca | Growth |
|---|---|---|---|
| `src` | 113,864 in 867 files | 142,954 in 1,113 | 26% |
| Of those, C and Java | 2,260 | 3,486 | 54% |
| `tests` | 84,464 | 94,933 | 12% |
| `bench` | 11,400 | 14,679 | 29% |
