# Tarballs as the store

## The problem

A cold install of 1,213 npm packages took 1.54 times as long as Bun's, and used all four cores. So it had to do less. By `perf` on ext4, with the search for free inodes left out,
since other programs' deletions made that slow:

| CPU seconds, roughly | |
|---|---|
| Creating and writing files and folders | 1.6 |
| Python: its start, twice, a pass over each archive's paths, and pickling for the processes that unpacked | 1.5 |
| A link and a `stat` for each file | 0.6 |
| libdeflate | 0.3 |
| SHA-256, SHA-512 and GMAC | 0.3 |

[An earlier estimate](unpacking-and-placing.md#designs-that-were-not-built) had the links at 4 to 7%, and called this design a tie. Those shares were of a total that the busy disk had inflated.

## The rule

A plain tarball is stored as it came, in one file. Each use checks its SHA-256, inflates it in memory, and writes its files straight into the staged tree. So no tree has a link into the store.

A tarball is plain if it is one gzip member of ordinary files with distinct ASCII paths, and inflates to at most 256 MiB, and to at most 1 MiB more than 32 times its size. Only the native module can tell, and it refuses nothing.
Any other archive is unpacked as before, and so is every one on a machine without the module. 5 of the 1,213 were not plain. Unpacked folders of earlier releases are still used.

A batch takes three native calls: to hash, inflate and read it, to store it, and to write its files. Python decides where each package goes, between the second and the third. The unpacking processes are gone.

## What each change gains

Medians of three alternating cold installs on four cores and ext4, on a machine with a load of 80 to 150. Trust the CPU more than the clock.

| Seconds | npm's lockfile | Its CPU | pnpm's | Its CPU |
|---|---|---|---|---|
| Before | 5.8 | 6.1 | 5.1 | 5.9 |
| Tarballs as the store, and a receipt's states read in batches | 3.9 | 4.4 | 4.6 | 4.6 |
| With the changes below | 3.7 | 4.5 | 3.8 | 4.4 |

In memory the CPU fell from 4.3 to 3.2 s, and from 4.5 to 3.3. A warm install without spares is a tie, at 4.3 s of CPU before and 4.5 after: inflating costs what checking and copying did. With spares, neither is done.

These were not measured one by one:

- **The request leaves before the plan is finished.** The planning process names the files once it has chosen them, about halfway through its 100 ms of planning. The command loads only the client before it asks, and the
  layout's code while it waits. In single traces it had waited 80 and 119 ms for those names, and now waited 6.
- pnpm's layout no longer loads the readers of all other lockfiles, which took 15 ms in each process.
- pnpm's 1,100 hoisted links go into one folder, so only one thread can make them. They now come first, and not last.
- A new tree is not searched for the output of earlier scripts, which was 1,213 failing calls at the very end.
- A large file's buffer gets its pages on another thread. Copying into fresh pages had been 833 of 2,158 samples that held the GIL in a cold install of 155 wheels.
- The command ends without freeing its objects.

With 34 threads a warm install peaked at 307 MB, and with the limit of 10 at 233.

## On an idle machine

`93896ba5` (before) and `a88c45a6` (after) took turns on 32 cores and ext4, three runs each, with no warm-up and one `--data` folder. So the figures include every change between them.
The large project now resolves to 1,214 tarballs. npm was not timed again.

    python -m bench compare install --rounds 1 --against pnpm --against bun --against uv
    python -m bench compare install --rounds 1 --against pnpm --against uv --size nest+prefect

| Median (range) | | keel, cold, s | Its CPU, s | Cold share | Warm share |
|---|---|---|---|---|---|
| Large, pnpm | Before | 1.43 (1.25-1.49) | 4.0 (3.5-4.0) | 0.87 (0.82-0.90) | 0.69 (0.48-0.75) |
| | After | 1.17 (1.14-1.25) | 3.2 (3.0-3.4) | 0.73 (0.73-0.79) | 0.59 (0.58-0.66) |
| Large, Bun | Before | 1.32 (1.20-1.94) | 3.9 (3.2-6.0) | 1.67 (1.57-1.68) | 1.31 (1.20-1.32) |
| | After | 1.05 (0.99-1.06) | 2.7 (2.7-2.9) | 1.18 (1.13-1.24) | 1.33 (1.15-1.52) |
| Large, uv | Before | 1.71 (1.68-2.58) | 4.4 (4.3-7.3) | 1.01 (1.00-1.06) | 0.73 (0.70-0.76) |
| | After | 1.64 (1.56-1.75) | 4.3 (4.2-4.8) | 0.99 (0.95-1.03) | 0.77 (0.73-0.83) |
| Nest, pnpm | Before | 1.01 (0.99-1.05) | 2.5 (2.3-2.6) | 1.03 (0.99-1.05) | 0.72 (0.44-0.84) |
| | After | 0.82 (0.66-1.08) | 1.7 (1.5-2.3) | 0.95 (0.88-0.95) | 0.78 (0.71-0.78) |
| Prefect, uv | Before | 0.92 (0.85-1.28) | 1.8 (1.6-2.9) | 1.43 (1.33-1.67) | 1.48 (1.47-1.57) |
| | After | 0.83 (0.73-1.09) | 1.5 (1.4-1.9) | 1.23 (1.20-1.46) | 1.40 (1.39-1.54) |

Cold installs of tarballs gained, though less on Nest, which was not tuned to. For wheels and for all warm installs the ranges overlap, and three of the warm shares are a little worse.
The runs of Nest and Prefect were noisier: their cores waited up to 8 s for the host's, against 0.4 s for the large project.

Three earlier runs, with `--other`, had each passed a limit of 300 s before they printed anything. That limit was probably too short: one round of the large project takes 206 to 249 s without `--other` or the download,
and none of these twelve runs hung.

## Not built

- **Wheels as their own store.** By the profile, links and GMAC are 6% of a cold install's CPU, and writing the archives would add 4.5%. Warm, inflating takes three times as long as checking. Compiling bytecode needs real files too.
- **The same native pass into the unpacked store.** It would have spared Python's part and the processes, but not the links.
- **Trimming imports.** The 378 modules take about 200 ms, and only `_hashlib` takes more than 4. All that an install could do without came to about 30 ms, in a dozen libraries.
- **A second, minimal client that asks before any import.** The request would leave about 100 ms sooner. But no file can be written before the plan is there, and by then the usual request has opened its windows.
  It would pay where the link is the limit, and needs its own TLS, tokens and hedging.
- **A receipt from `fstat` as each file is written.** It would spare 4% of the CPU. But a package's folder also holds links, commands and other packages, so the walk stays.
