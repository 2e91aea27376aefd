# Verdicts in shared memory

## The rule

A file may be read without a question if it is no archive, and every folder on its real path has an entry in the gate's table. An entry is bound to the folder's path, device, inode and ctime, and for a package
to those of its `package.json`. A folder with none of the names in `gate/marks.py` gets its entry by a listing. Every other entry comes from a judge, and ends on a stop, at the start of a command, and at the deadline of its beat.
The library that the gate adds to each program applies the table itself. Whatever the table does not clear is paused and judged as before. The rule ends at [hostile local code](../docs/threat-model.md#the-gate).

## The problem

A warm pnpm under `keel run` took 13 to 23 times as long as by itself, and Bun 40 times. I counted their calls with `strace`, for `react-scripts` (1,214 packages) and 155 wheels, copying from their caches as keel tells them to:

| Paused calls | Opens | mkdir | rename | Now, in all |
|---|---|---|---|---|
| pnpm | 35,900 | 8,100 | 2,400 | 320 |
| Bun | 38,000 | 4,900 | 1,300 | 220 when it links, 38,100 when it copies |
| uv | 27,600 | 6,500 | 27,700 | 850 when it links |

Then I timed a listener in C that does nothing but let the call go on. Microseconds for each open, on four cores of a busy virtual machine:

| Callers | No filter | One listener, woken on the caller's core | One, woken anywhere | Four, on the caller's core | Four, anywhere |
|---|---|---|---|---|---|
| One | 2.3 | 10 | 52 to 69 | 17 | |
| Four, each with 30 µs of work between calls | 9.8 | 42 | 30 | 48 | 28 |

So with pauses pnpm's floor is 46,400 times 20 µs, or 0.9 s more than by itself, and the target allows 0.28. **No faster judge could meet it, and more listeners do not help. The pauses had to go.**
Waking on the caller's core puts all four threads on one core, which the first design had not noticed.

## What was built

| Change | Why it is sound |
|---|---|
| The library opens with a flag that the filter lets pass, and then checks the descriptor's real path and first bytes | If the table does not clear it, the gate judges that descriptor before the program has it. To close and open again would end the program's locks on the file |
| It makes and renames folders without a pause, unless the judges want to hear of it | In a `node_modules` that the command has made, the end finds each package by a walk. Anything that this walk would miss is still told, and so is each rename above it |
| Entries are for one folder each, and not for a whole path | A parent that keeps changing costs one listing, where it ended every verdict below it |
| The agent reads a whole `node_modules` in one pass, and remembers the reading | It takes each package for every release that any reader could, so it needs none of their exemptions. The two exact judges get only what it has not cleared |
| The caches of Bun and Yarn are cleared in batches, for what is locked | The comparison with archives, and the look for edits, are the same as for one package |
| What an installer has just unpacked into keel's cache is not compared with its archive | The gate saw that process put it there, no other program has started since, and the agent sent that release to that process |
| Bun links from a sealed cache, as [uv does](letting-uv-link.md) | Every byte is checked before the next use. New packages are sealed before Bun starts any other program |
| The loop wakes on the caller's core only while few threads take turns | Always: a script of 900 short programs took 2.7 s, against 1.6. Never: `cargo test` took 4.0 s, against 3.6 |

## What it gives

Seconds for `nest+prefect`, on which nothing was tuned, on a separate idle 32-core machine: four cores for the client, files in memory, 30 ms from nginx or the mirror. Medians of three runs.
"Before" is fe2154ce. pnpm's and uv's are from [another run](../docs/performance.md) at 8e5cb653, whose "before" is 0.5.0's. The proxy's own changes are in the later figures too.

| | By itself | Before | Now | Target |
|---|---|---|---|---|
| pnpm, warm | 0.29 | 6.6 | 0.68 (0.60-0.78) | 0.56: missed |
| Bun, warm | 0.06 | 4.7 | 0.43 (0.41-0.45) | 0.27: missed |
| uv, warm | 0.054 | 2.0 | 0.27 (0.27-0.31) | 0.27: just at it |
| pnpm, cold | 0.85 | 10.0 | 2.4 (2.4-3.1) | 1.46: missed |
| Bun, cold | 0.50 | 10.9 | 2.0 (1.8-2.6) | 1.03: missed. It takes 1.6 without the gate |
| uv, cold | 0.63 | 3.2 | 2.1 (2.0-2.8) | 1.19: missed |
| Loading webpack, ESLint, Jest, Nest and TypeScript, five runs | 0.70 | 1.31 | 0.90 (0.86-1.52) | 0.81: missed. `keel run -- true` takes 0.09 |
| Building Go's `net/http` and `go/types` | 13.9 | 15.3 | 14.1 (12.7-15.3) | 14.5: met, within a wide spread |
| `cargo test` of 30 empty crates | 1.54 | 4.2 | 2.6 (2.3-2.6) | 1.6: missed |
| A script of 900 short programs | 0.32 | 1.68 | 1.05 (1.02-1.09) | 0.34: missed |

That run's figures for npm, pip and loading Python's libraries were lost to an error of my script. Poetry was not timed. On the busy machine, with the project that I tuned on, loading pandas, SciPy and their like took 3.9 s
against 3.6 (five runs). In single runs Yarn 4 took 15 s cold against 7, where it had taken 81, and 4.3 warm against 2.1. Yarn 1 took 39 to 44 s against 29, and 11.7 against 9.2.

Each change by itself, by taking just that one out again:

| Without | Idle machine | Busy machine |
|---|---|---|
| The table in the program | Loading Node's libraries: 1.03 s, from 0.90 | Warm pnpm: 3.9 s, from 1.2 |
| The pass over a tree. No neighbours are asked about either | Loading Node's libraries: 1.08 s | Warm pnpm: 6.0 s |
| The linked caches | Warm Bun: 1.15 s, from 0.43. Cold: 2.7, from 2.0 | Warm uv: 4.4 s, from 0.65 |
| The word of what an installer has itself unpacked | Bun's first warm run: 3.4 s, from 0.43. The cold one is quicker: 1.6 | |

So uv's linked cache stays. So does `KEEL_LAY_FIRST`: on the busy machine a cold pnpm took 2.0 s with it and 3.7 without, against 1.5 by itself, and uv 3.6 and 3.8. Both judges at an install's end stay too, since after the pass over a `node_modules` they take
under 20 ms together unless something is stopped. The pass takes 55 to 130 ms, where they took 0.4 to 0.8 s. For 155 wheels they still take 50 to 60 ms.

## What stands in the way

Milliseconds of a warm Bun on the busy machine, in one trace each. The first is with the table alone.

| | With the table alone | Now | Floor |
|---|---|---|---|
| The launcher, and the round trip for a fresh beat | 80 | 70 | 30 for the round trip |
| Checking the cache: every byte, and each package's stamp | 45 | 210 | 100: 0.4 s of CPU on four cores |
| Bun lays the tree | 5,150, nearly all waiting for 1,400 answers and 38,000 pauses | 210 | 130 to 160 by itself |
| Verdicts on the tree, as Bun reads its commands | | 270, by single questions then | |
| The end | 435 | 90 | 25 for the system calls of the walk, by my estimate |

- **Copying.** pnpm by itself takes 0.67 s when it copies and 0.46 when it links, which alone uses up the target's 0.2 s. The library adds about 0.45 s of CPU, most of it for `readlinkat`.
- **A machine that keeps its trees** gets no links. Bun then waits for 38,000 pauses, and uv for a question and a comparison for each wheel. uv also asks about each archive inside a wheel.
  botocore has about 1,100 gzip files, each in its own folder, and with a new agent each costs a round trip: 45 s in one run. Clearing a compared wheel's own archives in one batch would end that, and is not built.
- **Cold**, the proxy is most of it. The gate adds 0.3 to 0.6 s for verdicts on the installer's own files, which queue behind the downloads, and the seal 0.25 to 0.45 s.
- **Each start of a program** costs about 0.8 ms: ten or more pauses of the loader's, which no library can take over, and four questions in Python.
- **Each new program or archive** costs a round trip, for the proof that its digest is not revoked. Programs in one folder now share one.
- Without the gate nothing sees who has unpacked a package, so Bun's first warm run under `--no-gate` still compares them all, for 3.4 s.

## The three defences

`tests/installers/test_layouts.py`, with each patched out in turn, gives just [the earlier figures](three-defences.md#what-each-defence-holds-alone): no failure of 32 with all three, none without the eviction,
2 without the judgement at an install's end, and 13 without the gate's verdicts on files. In none of those 13 did an install exit 0.

## What went wrong on the way

- **A file that was taken out while it was judged could be read.** The judges object to no file that has gone, which was harmless while the open came afterwards. A test of outages showed it once. The library now opens again if the path has changed.
- **A script's edit was sealed into Bun's cache**, if it kept the file's date or changed only its mode. I had gone by dates, and an independent tester got the edit into another project. The first script now waits for the seal.
- **An entry outlived its stop.** I mixed the epoch and the time by one exclusive or, so the next epoch in the next 10 ms could give the same word. A new test showed it before the code was shared.
- **A bind mount or a `chroot` without an exec went unseen for 10 ms.** Those calls are now paused, and the process loses the table. So does one that adds a seccomp filter, which might forbid `readlinkat`.
- The end of a failed command asked whether it had installed anything, by the packages that it had heard of. In a new tree it now hears of none, and four tests failed.
- One failed rename made a process pause all its later changes. Bun's first rename fails between file systems, so that was 15,000 pauses. It is now the next hundred.
- A large folder that kept changing was listed again after each exec, which was a third of the gate's time in a Cargo build. It is now trusted for half a second, as it was in Python.
- I expected the in-process path to serve Bun. Its `openat` is inline, so the library never sees it.

## Writing over a package

A folder's entry is looked at again after 10 ms, since each look costs system calls. A program could [write a stopped release over a package](bugs/run-overwritten-package-is-trusted-briefly.md) within that time. Now:

1. A package's `package.json` is looked at for every open.
2. A verdict on any other marked folder is also bound to its `PKG-INFO`, `Cargo.toml`, `.cargo-checksum.json` and `modules.txt`. It is looked at again for a file that is younger than the last look. The gate has that date already.
3. The library counts the creation of a name that marks a folder as a change. The loop, which serves static programs, looks at every folder again for such a young file.

The first two hold whoever writes, and by whatever call. Two orders still get 10 ms: another ecosystem's description is written over well after its code, or a plain folder is marked by a call that the library does not see.
A plain folder of over 200 names is still listed only twice a second.
None of that gains anything, since the same bytes could be read while they lay there under no stopped name.

| Option | Outcome |
|---|---|
| Count each open for writing, rename and link as a change | Not built. It misses static programs, programs outside the gate, and a write through a descriptor that is already open. It also needs the real path of each file that an installer writes |
| Look at every folder again for a young file, in the library too | Built first. pnpm reads each file of its store right after writing it, so each read listed a folder. A cold `nest+prefect` took 5.1 and 6.1 s of CPU, against 2.8 in one run before, on a machine with noisy neighbours |
| Look for the four descriptions before a folder is listed | A write and a read in a store like pnpm's took 71 to 82 µs, against 44 to 63. I first blamed the first rule, and left pnpm's `store/v11` out of it, which gained little. They are now looked for only in a marked folder |
| **The three rules** | That write and read take 45 to 66 µs, against 52 to 67 before. An open in a package takes 10.9 to 13.5, against 10.0 to 11.4, and one elsewhere 9.4 to 10.9, against 9.9 to 10.9. No more calls are paused |

The microseconds are a Python's CPU time in four alternating runs on the busy machine, of 36,000 or 50,000 calls each. Without a gate they are 13 and 3. Whole installs were not timed with the final form.

## Considered, and not built

| Option | Why not |
|---|---|
| Have the library turn Bun's `linkat` into a judged copy | A Bun that stopped using the C library for it would silently link. To prevent that, every link of every static program would be paused |
| Catch Bun's calls by a signal | A thread that blocks the signal dies, and children inherit the filter without the handler |
| Let pnpm link from a sealed store | Copying costs it about 0.2 s, and the check of every byte takes 0.1 to 0.15 |
| Let an installer read the tree that it is laying without a verdict | It would spare one pass, but pnpm 10 and Yarn load plug-ins in their own process |
| Seal a linked cache after the command has ended | An edit right after it would be sealed too |
| Fetch all revoked digests, to spare a round trip for each new program or archive | It helps only where few are revoked. [A filter of them](gate-decisions.md#verdicts-on-what-the-machine-has-never-fetched) needs a new field in the beat |
