# Following a mirror's bottleneck

Current figures are in [journal/runs-mirror.md](runs-mirror.md). Those here are
single runs on a machine with a load average of 15 to 35, where one measurement, repeated at once,
went from 7.3 to 13.7 ms. Profiles were steadier than totals, so they chose the next step.

## First, five known faults

| Fault | What we did | What we did not do |
|---|---|---|
| A large file with a flipped bit was sent until someone complained | A hashed file gets a modification time that no write would give it. A download that finds the mark spoilt, or ten minutes old, has the file hashed, and its last byte waits for that. The mark is shared by all workers and costs no system call. | Hash on every download: several times the cost of sending. |
| Two frozen feeds delayed a revocation by 7.5 s each | Twice a second a mirror asks one other source for its version, and follows it if it is ahead. | Keep-alive frames, which would miss a peer that is alive but cut off. A third feed, which would carry every delta once more. |
| A damaged catalog could crash the mirror before its audit ended, for ever | `faulthandler` writes to a file in the data folder, and a node that finds something there audits before it serves. | Audit after every unclean stop: a `kill -9` or a power cut would then keep a node away for the length of an audit. |
| A request for huge listings held the loop | Making branches gives way every 20 ms. A request that has been overtaken by a new version no longer uses or fills the cache. | Split one listing. A project with 30,000 files still holds the loop while it is read. |
| The first revocation after 5,000 watchers connect took 400 to 550 ms | Mostly the measurement. One process with 5,000 aiohttp readers gave 377 to 412 ms, and the same mirror with readers that only note the time gave 91 to 114 ms. We also found that a beat with no news could make the next revocation wait out two rate limits, 350 ms in all, and stopped that. | |

## Proofs

A quarter of the old profile was the shared path, whose 131,072 hashes were separate Python objects.
They are now one array, and six loops have twins in C: walking and merging a trie, folding a branch,
and three on the top tree. The checks stay in Python. Verifying went from about 20 us a file to 8, and
`shared_path` is now under 2% of a mirror's profile.

An uncached branch hardly moved: 14 to 18 us before and 15 after, though now on a catalog of 3.4
million entries and not 2. With 3,000 versions it takes 6 us. We had blamed the interpreter, and what
remains is mostly LMDB's three lookups in pages that the processor has not seen.

## Small files

With that done, a file cost 8.7 us against nginx's 26.5 and a floor of 2.7. Every two seconds the mirror
told SQLite about every blob that it had served, to protect it from eviction; it now does so once, on
a blob's second use. Any erase also threw away every cached view and every memory map, so a stream of
revocations made all files cold. Views are now checked by their first byte and kept.

The total barely changed. More than half of it is the interpreter waiting for memory: about ten
objects for each file, spread over a working set of 50,000 files. A table in C with everything for a
file in one block should remove most of that. It is not built: the target was already met, and it
would have moved the rules of the cache into C.

## Misses

A miss cost 125 to 150 us. It looked the blob up in SQLite five times and in the catalog twice, and
6% was garbage collection. The index now remembers the rows that it has just written, the catalog's
verdicts are kept until a record doubts something, and the collector runs less often: 85 to 93 us. What
is left is flat: the insert (17%), the branch (17%), TLS and hashing (10%).

Misses then still went through the main process. [That came later](misses-on-every-core.md).

## Large files: a miss

A 6.6 MB file cost 1.7 times what it costs nginx. We replaced a coroutine step for each `sendfile` with
a callback, and cached tokens and sizes, which gave about 1.4 to 1.5. Corking the socket, as nginx
does, changed nothing that we could see. The kernel's share alone is about nginx's total, and the rest
is aiohttp and our handler running on caches that the transfer has just emptied. Our "floor", a blocking
thread for each connection, is itself slower than nginx here, so it is no floor for these files.

Under TLS we first measured 2.1 and then 3.3 times nginx, with encryption a steady 37% of the profile,
which could not be right. The mirror was shedding downloads, and the benchmark counted the CPU of those
installs but none of their files. We had made it worse by giving way only every 2 MB, so that a hundred
downloads held each turn of the loop, and each beat. With 256 kB, and a load that asks again as a
client does, it is level with nginx.

## npm's whole mix: a near miss

Plain, it was 0.61 to 0.86 of nginx in different runs, against a goal of 0.67. Copying into the socket
is 18% of the profile, which nginx's `sendfile` avoids. Sending the larger frames of a batch that way is
not tried, because off loopback every connection is TLS.

## TLS

A megabyte was joined and then encrypted in one piece. Copies were 14% of the profile, and on real
machines mirrors reached 500 MB, which we put down to each connection's buffers keeping the size of the
largest batch that they had carried. Pieces of 128 kB now wait for the socket.

## Overload

The earlier 71 to 87% of capacity came in part from a load generator of one process. Ours first
reported 152%, because five processes could not saturate the mirror when capacity was measured. One
real cost turned up: each refusal was an exception in a reference cycle, and a full collection stopped
the loop for 268 ms. Refusals are now returned and modules are frozen, and the longest pause seen
was 80 ms.

## An empty mirror

It took 53 s with the trie in C. Spilling index rows to 256 files in batches, where there had been a
write for each row, and sorting less, gave 44 to 50 s.

## Metadata

With manifests a file takes 455 bytes, so we left the proofs' format alone. If popular projects have
the longest histories it is 550. Leaving out the names that the client already knows would save about
45 of those, by calculation, which would not reach 500 either.

## A second look at the CPU goals

Profiles on a shared machine, with 200,000 versions.

| Case | Where the time goes | Outcome |
|---|---|---|
| Small files | Interpreter 46%, kernel 41% | One of two lookups by digest was dropped. Not timed alone |
| A first request, 30 us | Interpreter 47%, LMDB 18%, kernel 14%, libc 8%, SQLite 7% | With no interpreter at all it would cost 16 us, and the goal is 16.5. Left |
| npm's mix, plain | Kernel 72%, over half of that clearing and filling the socket's pages | `sendfile` would avoid it, but only loopback is plain. Left |
| npm's mix, TLS | Kernel 31%, cipher 29%, interpreter 20%, copies 11% | Left |
| Large files, plain | Kernel 74%, which alone is more than nginx's total | Left |
| Large files, TLS | A turn of the loop for each 128 kB | Up to 1 MB a turn, while the socket takes it: 29 to 32 ms a file became 24 to 31, beside nginx's 18 to 24, in four alternating turns |

For the last, we expected the copies through OpenSSL's memory buffers to matter. A bare loop said otherwise, in nine
alternating turns. Against reads of 128 kB in slices of 32, other sizes cost 0.97 to 1.01, a memory map 0.94 to 0.99, and OpenSSL writing to
the socket itself 1.26, since that is a system call for each record.

Kernel TLS is the design that avoids the copies. This kernel is built without `CONFIG_TLS`, so none of it could be tested, and none is written.
Sealing records with the newer OpenSSL inside `cryptography` was not tried: it would be a TLS layer of our own, for a gain that nginx gets from the same upgrade.

## Counting system calls

On a shared machine, in alternating turns.

**A miss had become dearer, and not by chance.** For 11,152 misses, `7ff3aca` made about 10,500 writes and took 48 to 62 us each. The newer code made
31,000 and took 65 to 82. Our own HTTP reader gives a body one chunk at a time, where aiohttp's gave all that had arrived, and each lot is a transaction
of the store. Reading all that has arrived gives 9,700 writes and 45 to 54 us. The feed had the same fault: a follower that was behind committed each update
apart. Its test had not noticed, because its stand-in for a reply had one chunk. It now uses a real one.

**A large file without TLS** had no such fault, and the mirror's own figure had not risen: nginx's had fallen. A file of 5 MB took 5.6 calls of `sendfile` and 2.9 turns of the loop.
With up to 8 MB a call, and a wait straight after a short one, it takes 1.7 and 1.2.

| us a file, five turns | Median | Range |
|---|---|---|
| 1 MB a call | 1,578 | 1,473-1,815 |
| 8 MB, and a wait after a short call, which was kept | 1,247 | 1,111-1,364 |
| 8 MB, and a wait only once a call is refused | 1,277 | 1,203-1,598 |
| nginx | 932 | 747-970 |

Two earlier sets of three turns, on busier cores, gained 15% and 3% in the median. Corking the socket lost the gain again. The interpreter was
27% of the profile before, and that is about what still separates the two. A file that is not in memory can now hold the loop for a read of 8 MB, but only on loopback.

## One connection for 24 MB

With one connection for an install, its bytes are most of the cost. A bare TLS reader fetched 700 files of npm's sizes, 24.3 MB, with a new handshake each time.
On an idle machine that cost the mirror 28.4 to 29.9 ms at `ca4f9f45`, and 31.8 to 36.4 at `06bb445c`. The goal is 25.
A profile had 26% in encryption, 21% in writing to the socket, 9% in joining files, and 8% in the handshake.

The variants below ran as mirrors of one cluster, asked in turn, on a machine so busy that each cost over twice as much. Differences of 3% are noise.

| Change | CPU saved |
|---|---|
| Writes of 512 kB and not 128, and a look at the catalog every 2 MB and not 1 | 2 to 6% |
| Files over 32 kB are not copied to be joined | -3 to 8% |
| OpenSSL gets 128 kB at a time, and not 32 | 4%, in one round |
| Corking the socket | 3%, in one round |
| The first three, which were kept | 11 and 13% |
| All four | 10 and 14% |

The small sizes had bounded the memory of slow readers. So large writes end once 32 readers are being waited for, and only 64 connections get the larger buffer.
Sealing records with the OpenSSL inside `cryptography` was again not tried. It would take the cipher out of the machine's own OpenSSL and its policy.

## What stands between 22 and 30 installs a second

`target core` gave 22.4 installs a second (20.5 to 22.5) and 42 ms for each, beside other work, with the machine's OpenSSL 3.0 and its P-384. That was twice nginx's rate.

| By `perf` | | By `py-spy` | |
|---|---|---|---|
| Kernel: clearing and filling the socket's pages, and loopback's delivery | 35% | Encrypting | 30% |
| libcrypto and libssl | 28% | Writing to the socket | 23% |
| The interpreter | 23% | The handshake | 9% |
| libc, mostly copies | 11% | The next largest line | 4% |

The kernel and the cipher alone are 26 ms, or 38 installs a second. The goal of 30 allows 7 ms for all else, which takes 16 now, in lines of which none has 2% but the loop itself.
So it needs the whole answer built in C, with a TLS layer of our own. That is not built.
