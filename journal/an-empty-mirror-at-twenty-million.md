# An empty mirror, with 20 million files

## The problem

A mirror that lost its disk built its tries on one core, and served nothing for minutes. The goal is 60 s.

| For each leaf, at a million files | µs |
|---|---|
| The source reads, checks and encodes it | 1.7 |
| Decoding, hashing, and deriving the indexes | about 3.3 |
| Writing its three rows to LMDB, which has one writer | about 2 |

So the limit of this design is the writer: 40 s for 20 million, with the source just behind it at 35 s.

## Options

| | |
|---|---|
| Copy the peer's LMDB file | Near the disk's speed, but LMDB trusts its pages, and a peer is trusted with nothing |
| Serve buckets as they arrive | Proofs need the whole top tree, and an entry's bytes need every tombstone |
| **Three processes turn parts into rows and sort the index of digests. One thread appends them** | Chosen. They start only after 100,000 leaves, and if one dies the thread does its work |

The first two were only reasoned about.

## Result

`python -m bench compare large` makes the catalog. On a separate idle 32-core machine, in memory, in three alternating runs, the mirror served after:

| | Median | Range |
|---|---|---|
| Before | 134 s | 125 to 176 |
| With workers | 58.5 s | 56 to 66 |

The replica's audit ran beside both. The earlier figure of 372 s was from five slower, shared cores. At a load of 120 on 32 cores, the workers gained nothing.
A copy during an import, and one onto a real disk, have not been timed.
