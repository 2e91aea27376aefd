# Slow disks and busy cores

## The problem

Five plans of the check of the promises had failed on a shared machine, and nobody had traced their flags. The first suspect was the disk.
The plans were repeated with all data in memory, and a preloaded library that delays each `fsync`, `fdatasync` and `O_DSYNC` write by 150 ms.
The machine was busy too, with a load of 75 to 330 on 32 cores, so a node often got a tenth of a core. `max-age` was 15 s. Each figure is from one run.

| Plan and seed | Build | Cores | Result |
|---|---|---|---|
| `large` 7153 | 0.5.0 | 3 | Ended by hand in its first fault, after 61 leaders. Beats up to 17 s apart |
| `paths` 7151 | 0.5.0 | 3 | Ended by hand after three faults. `keel who` failed 5 times; 14 P3 flags; exit 6 from a gateway beside starting mirrors |
| `large` 7153 | Batches and longer timeouts | 3 | Still in its first fault after 16 minutes, with 57 leaders and 544 refusals as stale |
| `stops` 7150 | The same | 6 | All 26 faults. No node failed to return. IN-8 138 times |
| `large` 7153 | All the fixes | 6 | All 6 faults, and 5 leaders until the second restore. No flag of the core |
| `rebuilt` 7152 | The same | 6 | All 6 faults. One flag: the run's first npm exited 1, and named only its log, which was not kept |
| `paths` 7151 | The same, and other changes of that day | 6 | Ended by hand after all 16 faults, before its audit. One flag: [a revoked tag was called missing](bugs/image-revoked-during-pull-is-called-missing.md) |

The two sizes of `large` are not comparable, so no run shows what the last fixes gain alone. Their tests do.

## The flags

| Flag | Cause | |
|---|---|---|
| REC-2 | A replica synced twice for each version | [Fixed](bugs/authority-slow-disk-never-catches-up.md) |
| P5 `mirror-stale` | All mirrors were stale together: the authority had no lasting leader | [Fixed](bugs/authority-stall-deposes-every-leader.md) |
| GW-5 | nice 19 | [Fixed](bugs/mirror-who-starves-or-misses-late-records.md) |
| Exit 6 for 4; giving up as a mirror returns | The cause was not passed on; a gateway asked once | [Fixed](bugs/client-starting-mirror-gives-exit-6.md). No other way of giving up early was seen |
| IN-8 | The pause began after saving, and saving takes two writes | [In part](bugs/intake-slow-writes-put-feeds-off.md) |
| P3 `no-fresh-mirror` | In all 14, the judge's probes of that mirror had got no beat for 17 s or more around the install, nearly all by timing out, and the next answer had a newer beat. The record does not say which beat an agent used | The judge takes silence for no beat |
| STOP-7 | By reading: a stale refusal lists what was proved revoked, and has no version. The judge counts that as the newest version | A result of stale mirrors. Not seen again |
| IMG-2, CMD-6 | By reading: once a run breaks off, the recorder drops installs that end, and still records pushes to the gateways that it kills | Neither was seen again |
| P2 `version-order`, new, 3 times | A revocation that was sent again after an unknown fate gave the first version that holds it, as CMD-8 demands | The judge is wrong |

A mirror is stale while it copies the catalog after a restore: it can prove nothing under the new beats. That took 8 to 10 s for 27,500 files.
The recorder notes an outage only when it ends, so a run that breaks off during a restore has all those refusals flagged.

## Batches

Applying only the entries that are too old to be signed in batches would have been simplest. But a slow follower then stays just beyond the entries that
it signs, and never has a beat. So a batch runs to the commit index, and its last nine entries are all signed: replicas cut their batches at
different places, and a beat needs a majority for one entry. An entry that touches the roots, the format or the mark of a merge begins a new commit, so
that no statement takes those from a later version.

## Leaders

The first guess was that the timeouts were merely too short. Stretching them did not end the elections, since the stalls were of 10 s. A profile of the three
replicas showed two causes. Each new leader built a view from nothing in a thread, to look for lost files: 316 of 1,442 samples. Beside it, the event loop planned
2,000 files of the interrupted revocation, which never committed, so the next leader began with the same. Small revocations waited for over 200 s.

| Option | |
|---|---|
| Learn the timeout from the leader's silences | A deposed leader speaks only to the new one, so of five replicas three would learn nothing |
| **Count replaced leaders that have not restarted** | Chosen, for stalls of a few seconds. Every replica sees that |
| Yield to the loop while planning | Queues and receipts could change under a plan |
| A limit of time on every large write | Rejected [before](bounding-a-planning-step.md), and the audit log joins parts by their size |
| **A limit of time on inherited work alone** | Chosen: nothing else comes first in every term |

A leader that waits longer for a majority dates no entry meanwhile, so the bound on a beat's age at birth is as it was.

## Left

- An ordinary large write is still planned in one turn of the loop, for 2,000 files.
- Below `keel run` on saturated cores, pip and npm took 140 to over 240 s where Go and Cargo took 6 to 37 s. That was not traced.
