# Large writes

The goals: import 2 million versions (3.4 million files) in 5 minutes, which is 88 µs a file, and
save 150,000 revocations in 15 s while an urgent one waits at most 1 s. We started at 135 to 185 µs
a file, and at 48 to 70 s with an urgent wait of up to 5.5 s. Today's figures are in
[journal/runs-writes.md](runs-writes.md). Those here are single runs, on a shared
machine with a load of 18 to 46 unless they say "quiet".

## First the disk

The first full import ran 3 replicas and 2 mirrors on one disk that does about 38,000 writes a
second. After 12 minutes it had reached version 634 of 1,700, and beats were 15 s late. Each version
dirtied about 3,000 random pages on every node, 2,000 of them in the index by digest.

Three changes went in together: index rows wait in a backlog and are swept in a slice at a time
(`catalog/backlog.py`), replicas keep a longer SQLite log, and the importer sends files in key order.
A mirror's writes fell from about 12 MB a version to between 2 and 5, and 855 versions took 345 s.

## Then the leader's interpreter

py-spy on the leader gave 22% to finding blobs, 13% to the rules and 14% to applying. It also gave
10% to `json.loads`, which was misleading: that was mostly the garbage collector, which runs wherever
objects happen to be made.

| Change | Why |
|---|---|
| A replica remembers where its last 50,000 to 100,000 blobs lie | After storing a blob, the leader looked it up for its receipt, for each peer and for its stock check |
| Garbage is collected by a timer | A higher threshold alone had been rejected, because a quiet process might then never free a view of the catalog that is caught in a cycle |
| Frames go to the other replicas as they lie in the pack | They were cut open and framed again |
| Pages of 1 kB in a replica's blob index | Each new row puts a whole page into SQLite's log. Chosen by arithmetic, and not measured alone |

Together they took the import from 165 µs a file (340,000 files) to 100 µs (204,000 files). We then
expected the disk to be the limit at full size. It was not: the quiet run took 427 s, or 126 µs a
file, with the disk busy an eighth of the time, and it got no slower as the catalog grew.

The profile was flat by then, so we looked for work to leave out. `keel publish` tries every batch
before it saves the first, so that a bad file stops all of them. An import does not need that:
`Writer.load` uploads and saves straight away, and each batch is still checked whole. The price is
that a rejected file leaves the earlier batches saved, and that a repeated import uploads its bytes
again. `keel publish` keeps its first pass, and is now [one write](whole-publishes.md). The next quiet run took 268 s.

## Revocations

| Change | Why |
|---|---|
| The backlog is searched by cell, a 32nd of a slice | Our own fix for imports had become the hottest line of a revocation, at 7%: each look-up scanned a slice |
| All tombstones' keys start with `0xff` | They fall into 256 buckets, not 65,536, and share pages and paths |
| A long list of digests is sorted by its entries' keys | Those are the scattered ones now |

With the changes above, 50,000 digests went from 12.9 s to 7.5 s, and 50,000 versions from 17.8 s to
12.3 s. These runs kept their data in memory, and flattered us. At full size on a quiet machine,
150,000 digests took 42.6 s. The leader spent about 40% of the sampled time in LMDB's commit, while
five nodes made some 55,000 writes a second to their one disk, a part of them for erasing the bytes.

So erasing now waits until a flood of tombstones has passed, for at most a third of `max-age`. That
moves work and saves none. The bytes are refused from the moment of the tombstone, and transfers are
cut meanwhile. An [earlier trial](physical-deltas.md) without erasing had gained only a tenth, on one
replica. The next quiet run took 33.6 s.

Naming versions costs far more than naming digests: 92.9 s, with one or more urgent revocations
waiting over 1 s. Drawn by file, a version has two files on average, and it is closed as well, so it
writes five leaves and not two. We saw this only at the end, as the first quiet run was cut off before it.

**The goal of 15 s is still missed.** 150,000 files picked at random from 3.4 million lie about one
to a page, so sorting cannot make them neighbours. Each costs a page of leaves and a few of trie
nodes, copied on write, on every node. A delta must hold a tombstone together with its entries, and
their keys are unrelated, so only one of the two can be written in order.

Considered, and not built:

- **Planning the next entry during the commit of the last.** The log is durable by then, so this is
  safe in principle, and it is the largest gain left. Every reader, and the signer, now assumes that
  an applied entry is a committed view. We did not want to change that just before the long runs.
- **Larger entries.** They share more pages, but an urgent revocation waits for the entry before it,
  and its longest wait was already 0.94 s.

## Before and after

Commits `851ed16` and `9b93dd2` took three turns each, with new data every time, in memory and on
the shared machine: `python -m bench compare bulk --versions 80000 --revocations 20000`.

| | Before | After |
|---|---|---|
| Import, µs a file | 182, 158, 158 | 101, 94, 83 |
| 20,000 digests, s | 5.2, 4.8, 4.8 | 3.3, 2.8, 2.6 |
| 20,000 versions, s | 7.5, 7.0, 6.6 | 5.4, 5.7, 4.4 |
| Longest urgent wait, s | 0.53, 0.52, 0.50 | 0.40, 0.31, 0.24 |

## A second round: counting pages

We ran the leader's steps in one process, on 3.4 million files in memory, and counted what LMDB wrote.

| | CPU, s | Pages | Write calls |
|---|---|---|---|
| 150,000 digests | 14.8 | 595,000 | 252,000 |
| Then 150,000 versions | 34.4 | 1,669,000 | 1,194,000 |

So one interpreter alone uses up the 15 s, with no disk and no network, and its profile is flat: no
line has more than about a tenth. The disk took 125 ms for 8,000 scattered pages and 50 ms for runs of
16, and five nodes share it. Most of the versions' pages were the tombstones'. A bucket of them grows
eleven levels deep, and with nodes in key order, each upper level of a path lay on a page of its own.

| Tried, in that process | Result | Kept |
|---|---|---|
| The top six levels of the tombstones' buckets in a table of their own | 548,000 and 1,239,000 pages, with the same records | yes |
| No index rows for an entry that is only replaced | Finding that out cost as much CPU as it saved | no |
| Holding a reader for 8 or 16 commits, so that freed pages form runs | 34% or 49% fewer write calls for digests, and 15% or 24% for versions. The file grew by 220 or 460 MB more | no |

A version's own leaf now also counts towards the size of an entry, so that an urgent revocation waits
for a smaller part. Both changes were timed together, in turns, quiet, with 2 million versions:
`python -m bench compare bulk --keep DIR`, for the commits that became `9a7d6ad` and `0012e39`.

| | Before | After |
|---|---|---|
| 150,000 digests, s | 36.6, 37.9, 35.2 | **57.9**, 34.1, 34.5 |
| Longest urgent wait, s | 0.66, 0.80, 0.64 | **5.26**, 0.58, 0.57 |
| 150,000 versions, s | 103.0, 105.4, 101.7 | **149.0**, 94.1, 95.0 |
| Median urgent wait, s | 0.44, 0.44, 0.42 | 0.39, 0.28, 0.28 |
| Longest urgent wait, s | 1.77, 2.26, 1.44 | **6.81**, 1.00, 0.99 |

We cannot explain the first run after the change. Its CPUs waited 2.2 s for the host, against 0.1 s in
most runs, but one run before the change waited 1.9 s and was not slow. The old code was also slower
here than in its single earlier run, 92.9 s. These runs start from a copy, and other code had changed.

The same with 500,000 versions, on the shared machine as its load fell from 57 to 6:

| | Before | After |
|---|---|---|
| 150,000 digests, s | 45.7, 43.3, 34.5 | 34.2, 34.3, 33.5 |
| Longest urgent wait, s | 1.51, 1.26, 0.89 | 0.81, 0.86, 0.82 |
| 150,000 versions, s | 77.3, 105.3, 85.4 | 86.8, 86.6, 80.8 |
| Longest urgent wait, s | 0.88, 3.37, 0.91 | 0.75, 0.76, 0.68 |

We expected a quarter fewer pages to save nearly a quarter of the time. It saved 8% at full size, and
nothing that shows in the smaller runs. Smaller parts mean more commits, which may have taken the rest;
we did not time the two changes apart. The clearer gain is the urgent wait. Reaching 15 s would take
planning and merging in native code, and a store that does not rewrite a page for each tombstone.

## A third round: three designs

The goal became 10 s. Commit `993c36e` has `bench/compare/designs.py`, which runs the leader's steps in one
process, on 3.4 million files in memory. Three runs each on a shared machine, in CPU seconds of that process.
Reading and sorting the targets adds about 3 s to each row.

| 150,000 of | Digests | Pages | Versions | Pages |
|---|---|---|---|---|
| Before | 37.6, 22.0, 22.1 | 581,000 | 72.8, 66.7, 67.9 | 1,367,000 |
| Fewer repeated look-ups (kept) | 21.5, 19.9, 17.8 | 581,000 | 52.8, 56.1, 59.1 | 1,367,000 |
| Planning in four other processes | 9.1, 7.9, 8.8 | 590,000 | 25.9, 29.3, 25.9 | 1,420,000 |
| The set first: tombstones alone, in their own order | 2.7, 1.6, 1.7 | 38,000 | 11.1, 9.4, 11.7 | 61,000 |
| Then its entries | 20.2, 13.9, 16.7 | 305,000 | 35.8, 39.0, 43.5 | 355,000 |

**What was kept does not show in a cluster.** On six quiet cores, with 300,000 versions, 30,000 digests took
6.4, 7.1 and 6.8 s before, and 8.3, 6.8 and 7.3 s after. As many versions took 18.4, 19.6 and 22.7 s before, and
20.8, 17.7 and 20.3 s after. The longest urgent wait was 0.75 s before and 0.66 s after.

**Parallel planning** halves the leader's CPU, but applying alone uses up the 10 s, no page is saved, and the
parts would still have to be checked for conflicts. The hashing is native already, so there was none to batch.

**The set** is the only design that could meet the goal, and only for digests. To call it saved at that point,
a client must prove that each file has no tombstone for as long as entries lag, listings must leave those
files out, and beats must say when that is so. Shortening the beats meanwhile would keep P3 without that, but
an install just after `keel revoke` would get the file, and slow restating would stop all installs. We built neither.

Writing the set first and calling it saved only after the entries is the next thing to try. It writes 41% and
70% fewer pages. It was not kept, because mirrors would erase bytes that entries still allow: clients would
search every mirror for them, and after a crash a new leader would have to find those entries. The other order
breaks P4, since mirrors refuse bytes at ingest by their tombstone.

[Pending revocations](pending-revocations.md) are what was built in the end.

## A wrong result found on the way

Revoking a digest erased those bytes even if they were also the manifest of another file, which
stayed allowed and could no longer be listed. Refusing such a revocation would let a publisher make a
file impossible to revoke. So the leader marks that tombstone as shared. It stops every file with
those bytes like any other, but nodes keep them for as long as they are a live file's attachment.
