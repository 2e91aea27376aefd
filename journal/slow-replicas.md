# Slow disks and links among the replicas

## The problem

The log had held under every crash and partition, and eight outages were found without one. The simulator's
disks took at most 0.4 s and its messages had no size, so it saw none. Each had one of three causes:

1. **Alive was taken for useful.** A leader with a stalled disk, or with thousands of entries to apply, went on
   sending heartbeats. A leader was paced by its followers' logs, while a beat needs their catalogs.
2. **Fixed timeouts measured the disk.** Every answer waited for the pending save, and counted only for 2.5 s.
3. **Fixed timeouts measured the link.** Heartbeats queued behind entries of 1.3 MB, which were queued again every 0.7 s.

## What was chosen

[The specification](../spec/consensus.md#slow-disks-and-links) lists the rules. Only the chosen ones were built
and measured. The others were dropped on paper, for the reasons given.

| Question | Chosen | Dropped |
|---|---|---|
| When does a leader resign? | When it is 4 s behind a majority of the *others*, whose acknowledgements now say what they have applied | A deadline for each entry: where all disks are slow it deposes every leader. Aborting from the watchdog: a process in a stalled sync does not die, and its restart needs the same disk |
| Who may stand? | A replica with no save or backlog pending | Letting it win and resign, which costs 4 s each time. A majority that needs the lagging replica needs its signature too, so waiting loses no beat |
| Slower followers | The leader's confirmation waits until a majority is within 6 entries | Signing entries that are far behind: the lag grows without bound, so the beats are born stale. Applying many entries in one commit: each beat names the record after its own entry, and it only moves the limit |
| Heartbeats during a save | An acknowledgement of index 0, which promises nothing and which 0.3.0 understands | A longer `quorum_ms`, which also bounds how wrong a leader's clock can be unnoticed. A refusal that names the received index: one that is overtaken moves the leader's cursor back |
| Large messages | A second connection, one message for each request. The next request is the receipt, so the sender drops repeats | Priority within one stream: the kernel's buffers hold megabytes behind it. Backing off the resend: a transfer of 5 s still queues three copies. Smaller stretches: one entry is already too large |

Three details came from reading the schedules:

- A growing timeout for the candidate is not enough. A voter with a fast disk stands after 1 s, and ends the
  term before a slow one has voted. So voters wait longer too, by the number of terms since the last leader.
- A vote that took 3 s is too old to vouch for the candidate's clock. The winner asks again with a pre-vote,
  which waits for no disk.
- Answering heartbeats for ever would let a stalled follower keep a half-connected leader in place. So it stops after 15 s.

## Numbers

Real processes, on a busy machine. "Before" is from the testers' reports.

| Fault | Before | After |
|---|---|---|
| The leader's disk stalls for 40 s | No revocation, installs refused | Both work |
| Followers' syncs take 30 ms, steady writes for 35 s | 866 writes, a beat of 38 s | 248 writes, a beat of 1 s |
| Followers' syncs take 3 s | No leader | A revocation is saved, a beat of 8 s |
| 20,000 digests, five replicas at 20 Mbit/s | Not saved, 21 elections | 11 s, no election |
| 13 MB of log to a follower at 5 Mbit/s | 60 MB sent | 13 MB |
| Recovering 7.5 MB at 5 Mbit/s | Not in 90 s and 112 MB | 26 s and 16 MB |

Two new tests passed at first on the old code. With three replicas it does get a large entry through in the end, after
some elections, so the tests count bytes instead: 20 MB against 4 for one, and 19 MB against 5 for the other. A simulated
recovery with late answers also got through, on the copies that it had asked for. It fails once the link carries one at a time.

## What is left

- A recovering replica is also sent the leader's newest entries, which it ignores. That is probably why 7.5 MB took 16.
- The simulator now has slow and stalled disks, but its messages still have no size. Slow links are tested with real processes.
- While either end of a link runs 0.3.0, it has one stream, as before.
- A leader whose blob store alone stalls keeps the lead, and publishes wait.
