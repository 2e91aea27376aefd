# Files go to object stores, by way of the replicas' disks

## The problem

Every replica held every file. At the fleet's 30 TB that is five disks of 40 TB, and a replica that is
replaced copies all of it. A store also brings new ways to go wrong: it can hang, return other bytes, lose
an object in silence, and keep what was deleted as an old version.

## Where a publish's bytes go first

| Option | For | Against |
|---|---|---|
| The leader writes to two stores, and then saves | Two copies cross regions, not up to six | Every publish waits for the slower store. With one down, publishes stop or need a second path. Moving an old cluster is a third path |
| **A majority of disks as before, and the stores afterwards** | No write waits for a store. An outage, a repair and moving an old cluster are all "a file is on a disk and not yet in two stores" | More traffic, and disks that fill during a long outage |

We built the second. The first exists too, for the one case that needs it: where a majority of the replicas
is in one region, their receipts do not show that a region may be lost. The leader then also writes to
the other regions' stores, and takes whichever comes first, such a store or such a replica. If none
comes for 10 s the publish is refused, with the store's error.

Without stores, such a cluster saves on a majority as before, and `keel deploy` says what that risks.
Waiting for the other region would let one replica of three stop all publishes and admissions.

Three replicas in three regions, or one replica; two SeaweedFS 4.18 servers; all on loopback on a shared
machine at a load average of 50 to 80. So these show the work, and none of the distance. Medians in ms of
three rounds taken in turn, each of 30 small or 6 large files:

| | Disks only | With stores |
|---|---|---|
| Publish 10 kB, three regions | 28, 26, 25 | 31, 27, 29 |
| Publish 4 MiB, three regions | 62, 50, 50 | 91, 76, 67 |
| Publish 10 kB, one replica, which waits for a store | 18, 15, 17 | 33, 28, 27 |
| Publish 4 MiB, the same | 31, 32, 26 | 107, 104, 104 |
| A mirror's miss at a replica, 10 kB | 1, 1, 1 | 5, 5, 4 |
| The same, 4 MiB | 4, 5, 3 | 14, 16, 18 |
| A revocation | 11, 16, 13 | 21, 19, 19 |
| The same, both stores paused | | 16, 18, 27 |

## Nothing is collected in a store

A replica erases its own orphans safely, because only it uses its disk. A store is shared, and S3 cannot
fence a deposed leader's delete: a blob that is an orphan now may be named again before that arrives. So the
stores get only admitted files and their attachments, and a file is deleted only for a tombstone, which is
for good. Upstreams' pages, which are replaced all the time, stay on the replicas. Attachments are in both
places, so a late delete of one is repaired from a disk, and listings work with every store down.

The price: a publish that waited for a store and then failed leaves its objects there.

## When a replica gives up its copy

Only when it has itself read a sound copy from one store, and seen one of the right size in another region.
The first plan trusted two sizes. Then a replica restored from a backup would discard the last good copy
because two stores still had bad ones. Taking the leader's word would save requests, but replicas' lists
of stores differ while they are restarted in turn.

Requests for each small file without attachments, counted on the wire over 100 files:

| Replicas | PUT | GET | HEAD | To erase, without versions |
|---|---|---|---|---|
| 1 | 2 | 4 | 0 | 2 |
| 3 | 2 | 6 | 10 | 2 |
| 5 | 2 | 8 | 20 | 2 |

Most HEADs are followers asking whether the leader has got that far. A miss is one GET. After a restart,
[the mark](origin-bytes.md#after-a-start) spares asking about every file. An empty disk does ask, once.

## Finding damage

Every read is hashed, and its last 8 MiB wait for the result. So a file up to that size falls back on
the other store unnoticed, and a longer bad one breaks off. A range that starts beyond 256 MiB is passed on
unhashed, for the mirror to check: reading up to it would outlast the mirror's patience.

The leader compares each store's listing with the catalog's index of digests. Both are in the same order, so
it takes no memory. It does so on taking the lead, after an outage, and for a hundredth of the time. That
pass also erases whatever has a tombstone, so no list of owed erasures has to survive a crash.

## The library

| | Installed | |
|---|---|---|
| obstore 0.12 | 15 MB | Its `list` and `delete` take no version, so it cannot erase old ones |
| boto3 | 32 MB | Threads: a request to a paused store cannot be cancelled. Not tried |
| **aiobotocore 3.11** | 32 MB | Every S3 call, on the event loop. An extra, so that clients do without it |

Its price is CPU on the loop that also saves revocations. While 3,000 small files moved to the stores, on the
same shared machine, one run each, with medians in ms of three rounds of 40 revocations:

| Background work | Revocation | In an idle cluster beside it | Until all were moved |
|---|---|---|---|
| Eight workers, unchecked | 106, 92, 117 | 24 | 99 s |
| Spaced to leave the loop idle two thirds of the time | 49, 36, 54 | 26, 26, 26 | over 180 s |
| **Ten tasks a second for 2 s after each stop** | 22, 29, 16 | 17, 14, 15 | 122 s |

The first revocation after a quiet spell still meets the busy loop: the slowest took 129 ms.

## What went wrong

- **A lost wake-up.** Two stores came back 10 ms apart. The first one's scan began an attempt that knew of only
  that store, and the second's was ignored, as the file was already being handled. It stayed on the disk.
- **One locked object stopped a store.** A refused delete counted as a refused write, so nothing more was
  copied there. Now it has a warning of its own.
- **A wrong guess:** that packs would need compacting. Erasing already gives their whole pages back.
- For 15 s after its start SeaweedFS makes no second volume, and writes to a new bucket hang. That looked
  like our fault, and it is how the lost wake-up was found.

## What is left

- Only SeaweedFS was tested, and nothing near 30 TB. At the 30 small files a second of that busy machine,
  2 million files with their attachments would take days. A process of its own for the stores should help.
- An empty replica counted a file as safe if any one store had it: see [two real copies](two-real-copies.md).
  If it reaches no store, it fetches files through its peers, until it does or its disk is full.
- Keys are fixed strings. Roles and temporary credentials are not supported.
- There is no command for the way back. A replica without `stores` fills its disk from its peers.
