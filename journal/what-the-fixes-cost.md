# What the fixes of 0.4.0 cost

This release put correctness before speed, and tuned nothing. These runs say what that cost against 0.3.0 (`131b0f5`). Each was made on an idle
machine with 32 cores of AMD EPYC, the two versions taking turns. Every run is given, the worse ones too.

## Installs

`python -m bench compare install --rounds 1 --other OLD_KEEL --wrapped --no-agent`, three times, at `cd0823c`. Both clients used a cluster of the new code. Seconds:

| | Cold, 0.3.0 | Cold, new | Warm, 0.3.0 | Warm, new |
|---|---|---|---|---|
| `keel install`, pnpm's lockfile | 1.95, 1.88, 1.74 | 2.05, 2.12, 2.15 | 0.28, 0.33, 0.28 | 1.24, 1.30, 1.60 |
| `keel install`, uv's | 2.20, 2.35, 2.32 | 2.95, 2.89, 2.87 | 0.16, 0.15, 0.16 | 0.67, 0.75, 0.81 |
| `keel run -- pnpm install` | 3.94, 4.05, 4.28 | 5.39, 5.26, 5.19 | 1.20, 1.33, 1.48 | 1.95, 2.07, 1.98 |
| `keel run -- uv sync` | 4.02, 3.63, 3.86 | 3.63, 3.80, 3.98 | 0.42, 0.50, 0.51 | 0.46, 0.50, 0.56 |
| pnpm alone | | 1.63, 1.76, 1.80 | | 0.63, 0.74, 0.85 |
| uv alone | | 2.41, 2.19, 2.56 | | 0.34, 0.36, 0.43 |

The same without `--wrapped`, against npm and Bun, at `88213e6`. Our time limit left only one run with scripts:

| | Cold, 0.3.0 | Cold, new | Warm, 0.3.0 | Warm, new |
|---|---|---|---|---|
| `keel install`, beside npm | 1.67, 1.36, 1.25 | 1.91, 2.24, 1.86 | 0.17, 0.13, 0.13 | 1.17, 1.01, 1.03 |
| The same lockfile, beside Bun | 2.02, 1.47, 1.22 | 2.55, 2.27, 1.88 | 0.17, 0.15, 0.15 | 1.24, 1.12, 0.99 |
| The same with scripts | 5.68 | 6.70 | 4.20 | 5.32 |
| npm alone | | 16.9, 16.8, 16.2 | | 15.1, 12.5, 11.9 |
| Bun alone | | 1.11, 0.88, 0.81 | | 0.24, 0.20, 0.22 |

A warm install takes four to eight times as long as it did, and is no longer quicker than pnpm's, uv's or Bun's. We did not measure which fix costs what. Two
touch every file: each [gets the time of the install, and has its state noted](what-may-stay-in-a-tree.md#costs) so that the next run can tell what has changed.

### After the later fixes

Three more runs at `987de59`, on another machine of that kind. Each ran `compare install --rounds 1 --other OLD_KEEL` with `--against pnpm --against uv --wrapped`,
and then with `--against npm --scripts`. Seconds, in the order of the runs:

| | Cold, 0.3.0 | Cold, new | Warm, 0.3.0 | Warm, new | Cold CPU, 0.3.0 | Cold CPU, new |
|---|---|---|---|---|---|---|
| `keel install`, pnpm's lockfile | 1.93, 1.16, 1.53 | 2.25, 1.97, 2.42 | 0.325, 0.273, 0.275 | 1.886, 1.698, 1.564 | 5.5, 3.3, 4.2 | 4.8, 4.1, 5.1 |
| `keel install`, uv's | 2.09, 1.45, 1.61 | 2.88, 1.92, 2.19 | 0.190, 0.167, 0.138 | 0.872, 0.776, 0.642 | 6.3, 3.8, 4.5 | 7.7, 4.5, 5.0 |
| `keel install`, npm's, with scripts | 6.00, 5.78, 5.60 | 6.49, 6.45, 6.49 | 4.338, 4.225, 4.417 | 5.464, 5.004, 5.231 | 9.4, 9.1, 8.8 | 9.6, 9.9, 9.8 |
| `keel run -- pnpm install` | 4.68, 3.03, 3.33 | 5.26, 3.32, 4.39 | 1.483, 1.319, 1.115 | 2.289, 1.613, 1.500 | 11.3, 6.5, 6.7 | 10.3, 5.7, 7.4 |
| `keel run -- uv sync` | 3.65, 2.54, 2.96 | 3.21, 2.86, 3.37 | 0.556, 0.419, 0.458 | 0.623, 0.529, 0.432 | 7.0, 4.8, 5.5 | 6.5, 4.9, 5.8 |
| pnpm alone | | 1.64, 1.46, 1.91 | | 0.932, 0.645, 0.622 | | 5.5, 4.8, 6.4 |
| uv alone | | 2.30, 1.72, 1.70 | | 0.375, 0.409, 0.385 | | 6.8, 4.9, 4.8 |
| npm alone, with scripts | | 15.72, 17.19, 18.12 | | 12.442, 10.869, 12.155 | | 24.6, 27.1, 28.7 |

The new time over that of 0.3.0 in the same run, as median and range:

| | Cold | Warm |
|---|---|---|
| `keel install`, pnpm's lockfile | 1.58 (1.17-1.70) | 5.8 (5.7-6.2) |
| `keel install`, uv's | 1.36 (1.32-1.38) | 4.6 (4.6-4.7) |
| `keel install`, npm's, with scripts | 1.12 (1.08-1.16) | 1.18 (1.18-1.26) |
| `keel run -- pnpm install` | 1.12 (1.10-1.32) | 1.35 (1.22-1.54) |
| `keel run -- uv sync` | 1.13 (0.88-1.14) | 1.12 (0.94-1.26) |

A warm install from pnpm's lockfile has become slower since `cd0823c`, where it took 4.4 (3.9-5.7) times as long as 0.3.0. We did not look for the cause.
Under `keel run`, only pnpm's warm median lies outside the range of 0.3.0. The first run was the slowest in most rows, for both releases.
We did not repeat npm without scripts, Bun or `--no-agent`.

## A mirror's CPU

`compare cpu --versions 100000 --tls true --rounds 1`, three times each, the new code at `b7b2499`. Microseconds for a file, and in brackets the share of nginx's in the same run:

| Files | 0.3.0 | New |
|---|---|---|
| Up to 16 kB | 11.7 (0.36), 10.6 (0.26), 9.2 (0.26) | 9.5 (0.26), 9.9 (0.26), 11.1 (0.28) |
| npm's mix | 48.3 (0.62), 49.7 (0.53), 45.1 (0.53) | 53.0 (0.59), 50.6 (0.66), 52.6 (0.59) |
| Wheels | 10,450 (1.20), 9,296 (1.11), 10,859 (1.31) | 9,512 (1.04), 10,370 (1.12), 12,159 (1.16) |

Only npm's mix lies outside the earlier range, by about a tenth.

## Revocations

`compare bursts --rounds 1`, at the same commits. Our time limit cut three of the six runs short, so this is one run of 0.3.0 and two of the new code.
Milliseconds until a client holds it, at the 99th percentile:

| | 0.3.0 | New |
|---|---|---|
| 10 in 5 s | 234 | 248, 257 |
| 500 in 5 s | 312 | 308, 325 |
| 50 in 5 s, a new writer each | 334 | 566, 349 |
| 500 at once | 291 | 499, 430 |
| 1,100 at once | 448 | 556, 533 |

Later we ran it three times each, the new code at `4dd27fe`, on another machine of that kind. A burst that comes at once costs about a fifth more:

| | 0.3.0 | New |
|---|---|---|
| 10 in 5 s | 243, 238, 211 | 278, 234, 259 |
| 500 in 5 s | 308, 319, 329 | 318, 318, 319 |
| 50 in 5 s, a new writer each | 364, 349, 351 | 367, 478, 417 |
| 500 at once | 395, 343, 377 | 485, 445, 371 |
| 1,100 at once | 582, 522, 502 | 764, 560, 611 |
