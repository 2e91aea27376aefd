# What a mirror spends

Two suspicions, neither of which proved a fault.

## CPU at light load

Mirrors took [a quarter more](slow-and-partial-reach.md#recovery-after-an-outage-of-110-s) than under 0.3.0. Six idle mirrors of each ran side by side for 30 s. The figures are for one mirror, from the kernel's `schedstat`.

| | ms of CPU a second | Times scheduled a second |
|---|---|---|
| 0.3.0 | 12.9, and 13.1 in the second run | 33 |
| Now | 16.1 | 49 |
| Now, with the access log's sizes checked once a minute | 12.5 | 32 |

So it is all the check that [notices a deleted access log](mirrors-that-keep-serving.md#a-deleted-access-log), which runs in a thread four times a second. It is 0.3% of a core whatever the load,
and a longer gap would widen the time in which a deletion goes unnoticed. It stays.

## Memory under steady load

A review saw three mirrors grow from 100 to 130 MB in 35 minutes. Three ran again for 8 minutes, at 1,000 files and a publish a second, with their objects counted each minute.

- Anonymous memory was 62 to 63 MB after the first minute, at most 70, and 64 to 65 at the end. The number of Python's blocks moved by under 3%, in both directions.
- Mapped files, which are packs and the catalog, swung between 37 and 86 MB. They are part of the resident size, and the kernel takes them back.
- Three collections grew steadily: the cache of proofs, the dispatcher's digests, and the access log's lists. Each has a cap. The first may reach 96 MB, which at 0.3 MB a minute takes five hours.

We found no leak, but a run of 8 minutes would not show one of less than about 0.5 MB a minute.

## A damaged large file

A mirror began to send a changed file if its hash took over 0.15 s, and cut the download when that proved wrong. On a busy machine this hit a file of 3 MB, and a test had been loosened to try again.
Files up to 16 MiB now wait for their hash, and the test is strict again. Larger ones may still be cut, since a client would not wait for the hash of gigabytes.

## Disk space

Two leads were real, and `tests/mirror/test_disk_space.py` fails without their fixes. An idle worker kept evicted packs mapped, so their space never came back. It now lets go within 2 s.
Repair went by `cache-bytes` alone, so on a smaller disk it pushed out the files that clients use. It now goes by the lesser of the two.

## A copy that trickles

A peer that trickled could hold the copy of a whole catalog for 30 minutes. It cannot be told from a slow link without starting the copy again, so the mirror now does that, twice at most.
A copy gives way once it has been waited for 20 s and has averaged under 128 kB/s. The third is left to finish, and so is one from the only source. The average is over the whole
copy, so that a dip does not throw a long one away. Two copies at once were not built: they would halve a slow link, and need twice the disk. Three sources that trickle can still hold it.
