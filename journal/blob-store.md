# One blob store, with packs of wire frames and a SQLite index

## The problem

Replicas, mirrors and clients all keep files by digest. Most are small (npm's median is about 6 kB,
a pre-design estimate), so a file per blob would spend more on `open` than on sending. Small blobs
therefore go into packs, each record being exactly its frame on the wire, and something has to map
a digest to a place. That index is written from a worker thread beside a busy event loop, is shared
by processes, and must survive flipped bits and, in caches that never sync, power cuts.

## LMDB or SQLite

One run on a shared 32-core machine; Python 3.11, py-lmdb 3.1.0, SQLite 3.40.1, no syncing,
1 million keys. LMDB used `getmulti` and `putmulti`. SQLite used the code in `blobs/index.py`, so its
figures include a checksum and a Python object for each row, which LMDB's do not.

| | LMDB | SQLite |
|---|---|---|
| Create and close an empty index | 0.16 ms | 0.61 ms |
| Load 1 million keys, 5,000 at a time | 3.8 s | 15.0 s |
| Look up 700 keys | 1.4 ms | 3.8 ms |
| The same, beside a thread that spins in Python | 1,364 ms | 15 ms |
| Write 700 keys beside that thread | 1,409 ms | 33 ms |
| 300 files of 2,000 keys with 20 flipped bits each, then read and written | 194 errors, 105 with no error, 1 SIGBUS | 299 errors, 1 with no error, no crash |

LMDB is three to four times faster when it has the interpreter to itself. But its bulk calls give
up the GIL for each key, and each time the thread waits to get it back. SQLite does the same for each
*row*, so every batch is written as one statement that returns one row: the digests go in as one
blob, and the answer comes out as one JSON array.

We chose SQLite, for that and because damage is an exception that can be caught. The price is about
5.7 us a blob for `frames`, which is why a mirror keeps the views of hot blobs in a dictionary. The
first write to a new store costs 2.2 ms in all; until then a store does not create anything.

## What follows from the choice

- SQLite has no page checksums, so each row carries a CRC. Any sign of damage rebuilds the index by
  hashing the packs. The new index gets a new file name, because other processes have the old one open.
- All processes append to one pack under a lock, so short-lived clients leave no tiny packs.
- Python cannot map beyond the end of a file, and each map holds a descriptor. Full-size sparse packs
  would need one map each, but a plain copy of the folder would fill in the holes. Packs double instead.
- Erasing overwrites a record with zeros, which every map sees at once. Cutting the file could kill
  a reader with SIGBUS. At first the space returned only when the pack was evicted, so on a replica it did not. Whole
  pages of zeros are now given back to the file system.
- Eviction drops whole packs from two queues, as S3-FIFO does. One queue with a second chance would be
  shorter, but a sweep of twice the budget would empty it. This was reasoned, not measured.

## A wrong guess

We expected row checksums to be enough. Of 1,500 seeded trials with bits flipped in the index, 4 made
a row vanish with no error at all. A scrub now starts with SQLite's `integrity_check`, and 3,000
trials then lost nothing. The four seeds are in the test.
