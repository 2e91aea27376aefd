# What a caller can hold of a node

All timings here come from one shared 32-core machine, with a load of about 16. Counts do not depend on that.

## The problems

Each was reproduced with ordinary callers on loopback.

| Callers | Before | Cause | After |
|---|---|---|---|
| 1,100 slow downloads, each after a write | 43 MB to 4.4 GB, and then the catalog was erased | Each kept its view of the catalog, and LMDB's "readers full" counted as damage | 43 to 72 MB |
| 4,100 slow readers | A 1 kB fetch was refused | One limit of 4,000 for downloads of all sizes | Served in 0.3 s |
| 50 fast readers | Seconds for a 1 kB fetch | Each sent 8 MiB in every turn of the loop | 0.32 s, as when idle |
| More idle connections than descriptors | The process ended | A timer opened a file, and its error ended the task group | It serves meanwhile |

## Exhaustion is not damage

Several places decided for themselves which LMDB errors meant damage, and most made an exception only for a full
disk. Now `is_exhaustion` decides. The binding has no class for EMFILE or EIO and keeps no number, so it
compares the text. We list exhaustion and not damage, because a flipped bit can give nearly any of LMDB's own codes.
An audit that cannot start or finish used to end a replica, and now counts as exhaustion too. So does
`MemoryError` in the blob index, which used to be rebuilt.

We considered auditing before every erase. It would double the time to repair a large catalog, and the audit needs
the same reader slots and memory that have just run out.

A transfer keeps a version's number and no view. We also considered having the catalog close its oldest views by
force. That bounds future mistakes too, but another thread may be using the view, and the errors would look like
damage. A whole copy of the catalog does need its view, so at most 16 versions are copied at once.

## Who gives way

A fixed limit refuses the newcomer, who is the one caller not known to be slow. A separate limit for large
downloads would free small files, but 4,000 slow readers would still refuse every large file on an idle mirror. So there is
one budget of descriptors, and the connection that has kept the node waiting longest is closed. A client that is cut
resumes with a range.

With that rule alone, a flood of silent connections would push out every real slow reader, since those are older.
So callers that have shown no token get a quarter of the budget at most, and beyond that displace only each other.

## Handshakes

Four processes with 300 callers each shook hands with a one-process mirror as fast as they could, while one
open connection asked for the status. Three runs of each; a handshake cost 3 to 4 ms.

| Design | Mirror's CPU | Open connection, median | Its p99 | New callers a second |
|---|---|---|---|---|
| Four a turn (before) | 99 to 100% | 36 to 47 ms | 162 to 790 ms | 246 to 301 |
| Four a turn, with the new bookkeeping | 98 to 100% | 40 to 51 ms | 79 to 184 ms | 171 to 286 |
| A quarter of a core for handshakes (commit a7a7531) | 33 to 35% | 2.0 to 2.2 ms | 20 to 36 ms | 52 to 84 |
| Half a core, one a turn | 68 to 72% | 2.3 to 2.9 ms | 120 to 257 ms | 80 to 150 |
| One a turn (chosen) | 97 to 100% | 16 to 18 ms | 201 to 297 ms | 138 to 200 |

The last two rows ran later than the others, and the machine's load moved throughput and p99 by a factor of two, so
only the CPU and the medians are firm. The share looked best until we read the last column. We had guessed that a
handshake was half of a new caller's cost, and it is three quarters. Most installs start on a fresh machine, so a share would turn
them away from a mirror with an idle core. One a turn wastes nothing and needs no clock. It does not keep CPU down under a
flood: only the clients' search can do that.

## Eviction, resuming and full disks

- A reader that followed a download looked the file up again once it was stored, when it might be evicted already.
  It now keeps reading the spool that it has open. Pinning files in the store would have let readers break the budget.
- A range far ahead of the mirror's own download is relayed from a replica. Relaying every range would multiply the replicas'
  load, since clients fetch a large file as four ranges at once. So a mirror relays only if the download will not get there within 2 s,
  and for 16 readers at most.
- Blocks are allocated past the end of the catalog's file. A ballast file to delete on ENOSPC would not do: whatever
  filled the disk takes the freed space first. The first test still ran out of its 2 MiB after 35 revocations. A failed
  erase kept a view open, so LMDB could reuse no page and grew by 80 kB a write. A flat 32 MiB was a mistake too: the data folders
  of 1,259 test nodes took 40 GB for 2.7 GB of catalogs. The room now grows with the file, from 2 MiB.

## An hour of soak

`python -m bench.soak` ran for 61 minutes at commit c5cffc3, on a machine that other work kept busy: 9,471 installs,
1,578 writes, 2,906 slow reads and 9 full disks, with no failure. These are the peaks of three successive periods.

| | Memory, MB | Descriptors | Files, MB |
|---|---|---|---|
| The replica | 67, 69, 72 | 39, 37, 37 | 156, 159, 161 |
| The mirror whose disk was filled | 179, 187, 193 | 147, 133, 136 | 60, 53, 58 |
| The other mirror | 163, 164, 164 | 131, 133, 134 | 57, 55, 53 |

All are within the test's slack. The first mirror's memory still crept up by 6 MB in the last period, and one hour
does not show where that ends. The catalogs grew from 7 to 16 MB with the writes.

One cause was found later. In 100 s of soak no mirror process had made a full collection, and one by hand freed up to 6 MB, mostly closed
connections with their TLS state. The mirror's timer collected only young objects, and so kept Python's own collections from starting.
It now makes a full one every five minutes. In 14 minutes at three times the installs, the cramped mirror then peaked at 192, 206 and 215 MB, and the other
at 173, 177 and 178. In the cramped mirror's main process, what `malloc` had in use now stayed between 22 and 30 MB. Its resident memory still rose from 58 to 91 MB,
perhaps by fragmentation, so the creep has not ended.

## What grew

Two soaks ran side by side on a busy machine, with two processes to a mirror. Every two minutes, each mirror's main process noted its resident memory, its Python blocks and what `malloc` had in use.
Nothing leaked: the blocks stayed between 237,000 and 259,000, and `malloc` between 22 and 33 MB. What grew was freed memory that glibc kept.
A mirror's processes now call `malloc_trim` every 10 s. Its cost in time was not measured.

| Resident MB of the two main processes | After 2 minutes | Highest in minutes 2 to 16 | From 18 to 32 |
|---|---|---|---|
| As it was | 63, 61 | 79, 71 | 79 to 84, 74 to 77 |
| With the trim | 63, 62 | 74, 71 | 59 to 73, 54 to 65 |

Without the trim it had also levelled off by minute 42, at 81 and 74. Whole mirrors peaked in the last third at 147 and 135 MB after 48 minutes without it,
and at 133 and 127 MB after 37 with it. Nothing failed in either run. The run with it also had the other fixes of that day.
