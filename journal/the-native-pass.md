# The native pass

## The problem

With scripts off, a cold `keel install` took as long as Bun or uv, or longer. The goals were 0.7 of Bun's time, 0.6 of uv's and 0.4 of pnpm's.
The large projects have 1,214 tarballs (47 MB, 36,000 files) and 155 wheels (208 MB, 27,000 files). The client has four cores, ext4 with a journal in memory, TLS and 30 ms.

All figures are from a shared machine with a load of 20 to 170, where the same run varies by a tenth or more. The timed runs had priority on their cores. No idle machine was free.

| Milliseconds from the start, at fe2154ce | npm | Wheels | What the cores did |
|---|---|---|---|
| The first file arrives | 292 | 319 | Two were loading Python, and then all waited for [round trips](the-first-request.md) |
| The last file arrives | 656 | 1,656 | For wheels, they waited for the windows of 24 new connections |
| All is unpacked | 1,012 | 1,780 | 3.3 of the 4 were busy |
| All is checked and committed | 1,079 | 1,943 | A second pass over every stored wheel, and a pass of `lstat` over the tree |
| The command has ended | 1,125 | 1,979 | One |

| Milliseconds of CPU, by `perf`, in single runs | npm, before | After | Wheels, before | After |
|---|---|---|---|---|
| Creating, writing and closing files, and folders | 2,245 | 1,493 | 2,228 | 1,199 |
| Linking, and reading the store again | | | 413 | 9 |
| `stat`, and listing folders | 169 | 118 | 148 | 68 |
| Page faults and `madvise` | 394 | 36 | 706 | 54 |
| Inflating | 245 | 217 | 975 | 901 |
| Hashes and TLS | 176 | 179 | 637 | 279 |
| Python, with its two starts | 597 | 539 | 822 | 616 |
| Waiting for locks | 47 | 48 | 259 | 90 |
| All | 4,192 | 2,858 | 6,720 | 3,546 |

Much of the first row's fall is not the code's. This virtual machine gives free pages back to its host, so writing cost between 440 and 1,120 ms with the same code.

## The floor

A C program that only writes the npm project's files from memory takes 1.24 s of CPU, and 0.32 s on four cores. Inflating and hashing add 0.4 s, and storing the archives 0.06.
So there are 0.43 s of work on four cores. They cannot all be busy before the link carries about 4 MB in a round trip. From 15 new connections that takes five round trips after the request, which leaves at about 0.14 s.
The floor is therefore about 0.7 s on this machine, where Bun takes 1.0. Half of Bun's time cannot be had with plain files. For the wheels the same count gives 2.4 s of CPU and a floor of 0.95 s, where uv takes 1.8.

| Writing those files, three runs | Wall, ms | CPU, ms |
|---|---|---|
| One thread | 1,147 to 1,603 | 1,137 to 1,601 |
| Four | 356 to 492 | 1,233 to 1,942 |
| Each file opened from its own folder's descriptor | 314 to 535 | 1,238 to 1,952 |
| ...with an `fstat` of each | 324 to 491 | 1,265 to 1,862 |
| ext4's flag that spreads folders over the disk | 306 to 426 | 1,152 to 1,620 |
| Both, and a table of descriptors for each thread | 341 to 458 | 1,318 to 1,770 |
| Empty files | 246 to 299 | 874 to 1,032 |

None of these gains anything. Two thirds of the cost is that a file exists.

## The rules

**A plain wheel is stored as it came, like a plain tarball.** Its files are inflated and checked one at a time, straight into the staged tree. Those that no tree gets are checked too. So no tree has a link into the store.
A wheel is plain if it has at most 64 MiB, no file over 32 MiB, and only distinct ASCII paths. The native reader refuses nothing: any other archive is unpacked as before. Stored wheels have the suffix of tarballs, so that an agent of 0.5.0 still erases them.

**A package's stamp is added up as its files are written.** It is a sum with one term for each entry: a keyed hash of its state, its name and its folder's inode. The commit reads only the folders that hold
anything besides one package. A wrong sum can only have a package laid again. The key is in the receipt, since without one somebody who can write to the tree could search for changes that cancel out.

**Memory is bounded.** Beyond 20 MiB, small archives wait in a nameless file, and are hashed again. Large tarballs are inflated up to about 64 MiB at a time, or else one by one.

**Large files use the connections that the batches have opened.** A batch keeps its connection for at most 0.5 s before a large file dials another. A file's further parts start as connections come free.
A file that finds no memory waits up to 1 s before it takes the way over the disk.

## What each change gains

Medians of four alternating cold installs, with their CPU. Each row includes those above it.

| Seconds | npm | CPU | Wheels | CPU |
|---|---|---|---|---|
| Bun, and uv | 1.02 (0.93-1.07) | 2.9 | 1.91 (1.80-2.02) | 5.0 |
| fe2154ce | 1.19 (1.16-1.26) | 3.1 | 2.10 (1.96-2.39) | 5.3 |
| Packed wheels, and summed stamps | 1.27 (1.19-1.30) | 3.1 | 1.71 (1.56-1.85) | 4.1 |
| Early handshakes, warm connections and huge pages | 0.99 (0.96-1.05) | 2.7 | 1.53 (1.38-1.88) | 3.7 |
| Bounded memory, and the smaller changes below | 1.08 (0.97-1.13) | 2.9 | 1.58 (1.45-1.69) | 3.6 |
| The same without huge pages | 1.14 (1.06-1.22) | 3.1 | 1.61 (1.52-1.66) | 3.8 |

| By itself | Before | After |
|---|---|---|
| Summed stamps: npm's commit, in single traces | 60 ms | 13 |
| Warm connections: dials for npm and for wheels | 26 and 28 | 15 |
| ...and the time, in four rounds. That is within the noise | 1.10 and 1.50 s | 1.05 and 1.48 |
| Huge pages for Python's objects and one heap: faults while the client loads | 5,571 | 2,228 |
| Peak memory for 4,500 real tarballs under new names (164 MB, three of which inflate to 66 MB each) | 501 MB | |
| ...with one heap | | 531 |
| ...and the nameless file | | 430 to 474 |
| ...and the bound on inflating | | 269 to 314 |

The last figure is with 32 MiB of waiting archives, which has since become 20.

These were not measured by themselves:

- Spares leave the home in one rename, where each took its own. Renames were 120 of a warm install's 450 ms in the kernel, since those between folders take one lock.
- The files of all RECORDs are read in one native call. In Python threads that took 50 ms on four cores, and 74 on one.
- The first beat is saved when it comes, and a new environment's own files are synced first. A later sync waits for the whole journal, and took 12 to 70 ms.
- Where there seems to be [nothing to do](the-first-request.md#nothing-to-do), the tree is read beside the verdict.

## At 1 Gbit/s, and over real TCP

Two rounds each. The benchmark's link is a relay that models TCP's windows. For the last rows, the kernel's own TCP ran through a TUN device that held each packet for 15 ms, in three rounds.

| Seconds | The peer | fe2154ce | Now | The wire's limit |
|---|---|---|---|---|
| npm, against Bun, at 1 Gbit/s | 1.02 | 1.34 | 1.15 | 0.37 |
| Wheels, against uv, at 1 Gbit/s | 2.44 | 2.59 | 2.13 | 1.66 |
| npm, real TCP | 1.02 | 1.33 | 1.09 | |
| Wheels, real TCP | 2.11 | 2.45 | 1.53 | |

## Wrong guesses, and what was not built

- **Receiving in C, with a pool of native threads.** That was the plan. But locks and the GIL cost only 50 to 90 ms of CPU once the store's second pass was gone. The unpacking was native already, and what it lacked was fewer passes.
  The loop takes about 0.18 s with the GIL to receive the wheels, of which C might save half: 3% of the install, for a second TLS client.
- **Threads and batches.** Four or five threads for six, and batches of twice and four times the size, gave 1.03 to 1.09 s against 1.07, in five rounds.
- **Earlier entries called packed wheels a tie.** They counted the links, and missed the second reading, the fresh memory and the threads that waited for each other.
  A warm install without spares now inflates again, and took 0.74 s against 0.73, in one run.
- **Making all of pnpm's links with the first package**, while the cores wait for the download. In four rounds on Nest it gave 0.751 s against 0.753 cold, and 0.251 against 0.234 warm.
  It came in aa6206cc, and went in the commit "Make pnpm's links with their packages again".
- **A bound on the ctime in place of a stamp** would need no `stat` at all. A clock that is set back would hide an edit.
- **Not reading the link** would bound the memory without a file. It looks like a slow mirror, and would be hedged.

`make fuzz` now writes each mutated plain wheel to a folder, and compares that with the Python reader's files. Under sanitizers, 220,000 rounds of each of its three kinds found no fault.

## All together

Medians of three alternating rounds, in seconds: the peer, fe2154ce, and now. A script timed the commands against the servers of `compare install --tls --pause`, and did not compare the trees.
Warm is with spares, for which the agent had spent 0.9 to 2.7 s of CPU. Nest and Prefect were not tuned to. pnpm's rows still had its links made first.

| | Cold | Share | Goal | Warm | Share | Goal | Nothing to do: before, now |
|---|---|---|---|---|---|---|---|
| Large, Bun | 1.10, 1.25, 1.03 | 0.94 | 0.7 | 0.245, 0.338, 0.273 | 1.11 | 1.0 | 0.133, 0.120 |
| Large, pnpm. One run of fe2154ce | 1.88, 1.43, 1.31 | 0.70 | 0.4 | 0.661, 0.596, 0.548 | 0.83 | 0.4 | 0.249, 0.241 |
| Large, uv | 1.83, 1.79, 1.47 | 0.81 | 0.6 | 0.262, 0.270, 0.248 | 0.95 | 0.7 | 0.110, 0.088 |
| Nest, Bun | 0.59, 0.83, 0.71 | 1.22 | 0.7 | 0.114, 0.184, 0.162 | 1.42 | 1.0 | 0.173, 0.079 |
| Nest, pnpm | 1.01, 0.85, 0.80 | 0.78 | 0.4 | 0.317, 0.282, 0.345 | 1.09 | 0.4 | 0.128, 0.105 |
| Prefect, uv | 0.66, 0.86, 0.71 | 1.08 | 0.6 | 0.077, 0.274, 0.123 | 1.60 | 0.7 | 0.157, 0.073 |
| 69 packages, Bun. fe2154ce in earlier rounds | 0.21, 0.45, 0.375 | | 0.275 s | 0.011, 0.164, 0.072 | | 0.06 s | 0.137, 0.065 |

Nest's warm install under pnpm was slower than before in these rounds, and took 0.25 s in four later ones. Only the goal with nothing to do is met, and only for the small project.

What stands in the way:

- **Cold.** The cores are not all busy before about 0.35 s, for Python's start and the windows. Then 2.3 s of CPU are left for npm, of which 1.7 are the floor. Half of Bun's time and 0.4 of pnpm's are at or below that floor.
  A smaller project has the same start and less to hide it behind.
- **Warm.** Each file takes three system calls: to check its spare, to give it the install's time, and to stamp it. That is 0.3 s of CPU for npm, beside about 0.1 s of Python on one core. Bun and uv neither check nor date.
- **Nothing to do.** Python works out every package's verdict and place again. Under pnpm that is twice as much, and it was not profiled.
