# Room for an entry

## The problem

Replicas keep the same files, so their disks fill together. An independent tester filled three by publishing, and then revoked 6,000 digests.
The entry was committed, and no replica could apply it. A committed entry cannot be taken back, so nothing was signed until someone made room.

## Options

| | |
|---|---|
| Only stop uploads earlier | Kept as one half. It does nothing if another program fills the disks. It also has to cover a follower's copies, or a leader with a larger disk fills the others' |
| Have the leader apply the entry on trial | LMDB writes its pages only at the commit, so a trial shows no size |
| Reject all large writes once disks are short | The first design. It would have refused 6,000 digests that fit today, after an earlier revocation has made the catalog set more aside |
| **Estimate each entry, and compare it with what a majority reports** | Kept |

Each replica tells the others its room for the catalog and for the log, with its catalog's version. For each version that a report is behind, the leader takes off the cost of the largest entry.
So with ample room nothing waits, and with little the leader makes one write for each round of reports. A replica of 0.6.0 says nothing, and is taken to have as much as the leader.

A part that does not fit is undone, and its writer is told. The leader's own work, a publish of which a part is saved, and a very large revocation that has begun all wait instead, since half of those helps nobody.
Deleting and freeing go on in smaller parts, since they make room.

At first every write got smaller parts, and each could take half of what was left. A revocation of 4,500 digests then crept on for minutes, used up everything, and made two leaders' commits fail.
Now parts leave 1 MiB of the catalog's room and 256 KiB of the log's. Only a write that ends in one entry may take three quarters of what is left. A young cluster then still rejected 1,100 digests that had always fitted, so a file now sets at least 4 MiB aside, and not 2.

## What an entry needs

One run, on a compact catalog of 400,000 files and 100,000 tombstones (151 MB). The targets are random, and a reader keeps all freed pages from use.

| Leaves changed | Delta | The file grew by | First estimate |
|---|---|---|---|
| 2 | 0.2 kB | 288 KiB | 65 KiB |
| 40 | 4 kB | 1.4 MiB | 1.3 MiB |
| 400 | 41 kB | 7.8 MiB | 13 MiB |
| 4,000 | 409 kB | 44 MiB | 99 MiB |
| 15,000 tombstones | 1.1 MB | 45 MiB | 104 MiB |

The first estimate, 32 KiB for each leaf, was too low for small writes. It is now 256 KiB and 40 KiB for each leaf, up to the catalog's size or 256 MiB, plus eight times the delta. An empty catalog grew by 6.3 times a delta of tombstones, and 3.6 times one of files.

We had looked only at the catalog. The log runs out first: it keeps up to 64 MB of entries, and had 768 KiB of free pages. Those now grow with the log, up to 4 MiB.

## What is left

- The leader's own work is limited by its steps, and not undone if it turns out larger. One such step can change 2,000 files.
- While room is short, work that can wait does: storing pending revocations, migrations, and the placeholders of a new restriction.
- A disk that something else fills between a report and the entry still takes its replica out.
