# Backups, restores and repairs that lose nothing

## The problem

Ordinary replication had held under every fault tried. The commands around it had not: fifteen ways were
found to lose a confirmed revocation or file by a backup, a restore or a repair, each shown on real
processes. They came from four assumptions.

## "A higher version has more"

A restore jumps above every version, and an emptied cluster soon passes its backup's. Records do not chain
across a restore, so they are no test either. But leaves are never deleted, and each write adds a line to
the audit log, so one catalog follows from another exactly if it has all of that one's keys.

- **A backup** is left as it is unless the new catalog has every key.
- **A replica** takes a peer's catalog only if it has every key, and otherwise raises the alarm. Just
  waiting was considered, but `keel repair` cannot reach a cluster whose majority goes on. Comparing only
  tombstones was the first plan, and would have let a confirmed publish go.
- That check misses a replica that merely lags: it has nothing to lose, takes the restored catalog, and
  then has the longest log. A log that goes through a restore begins there. So a catalog whose last repair
  is above the index that the log asks for is refused too.
- **A mirror or intake** compares revocations only. It was left out by name, and what it lacks must be
  something that an operator can put right: it stays stale, and names what to revoke again. It rests ten
  times as long as a refused copy took. Once its beat's keys are retired it gives way, or a thief's
  revocations would stay for good. Until the operator acts, other mirrors do serve that file. Raising the
  alarm would need a proof from the mirror, which is a new message, and was not built.

Each comparison is one more pass over the old catalog, in a bulk load only. It was not measured.

## "No alarm, so nothing was lost"

- A beat counted only under the newest root's number. It now counts if its signers are a majority of that
  root's keys.
- A marker that is past the best log was only logged. It now raises the alarm, if no trusted majority
  answered. With one, the missing entry was never committed. A lone replica on an old disk therefore no
  longer starts. After a reboot there are no markers, and only a mirror can tell.
- A restore asked the mirrors in `node.toml`. It now asks intake too, and goes on with those that any
  copied catalog lists, but for removed ones. So all different catalogs are on the disk at once, and a silent
  node is reported only after the copying. Silent intake is named and is no error, so that commands
  written for 0.3 still work.
- All of this happens in copies, and the replica's data is touched last. The mark of an unfinished restore
  is not sent to other replicas, and only another restore clears it.

## "The stricter state wins"

That brought back every hold that was released since the backup, and dropped overrulings.

- **Comparing each hold's `since`** is not enough: removals and holds of older formats have none, and two
  branches count their versions alike.
- **The audit log** tells which writes the other catalog does not know, and which leaves they changed. We
  decide by project, since holds and exemptions act on each other within one. If only one side changed a
  project, it ends as that side has it. If both did, their new holds are added, and a release on the lower
  side is not carried over, but listed. Revocations always win. Repeating a hold word for word writes
  nothing, so it does not count as a change.
- Two sources under one name are settled before the merge: what is published here wins, and the other
  side's files are dropped and listed. Revoking them would have stopped their bytes for good.

A seeded test joins random histories both ways round.

## "This data is ours", and "nothing is missing"

A data folder now names its cluster. One from an earlier release is judged by the signatures of the last
beat in its catalog. A backup notes the replicas' addresses, and a restore elsewhere with the same buckets
is refused while one of them answers. That is no full fix: a copy has all the original's secrets, so one
made while the original is down, or from an older backup, or by copying a data folder, is not noticed.

A backup took "no blob is remembered as missing" for "whole". It now counts every file on its own disk
afterwards, goes on while rounds gain, switches to the new catalog in any case, and fails if any is lacking.

## What a second look found

An independent tester ran three clusters for seven minutes each, from 0.3.0 through a rolling upgrade, and then
through random kills, power cuts, lost disks, new keys, backups and about 50 restores. None stopped signing or lost
a write. Reading the checks above gave four cases that random steps had missed:

- **Retired keys.** "No majority of the newest keys" was true after one rotation. A thief's beat has only stolen
  keys, so a mirror now keeps its revocations while any signer is left. The alarm and the merge still want a
  majority: there, one stolen key could otherwise stop signing, or bring a thief's files in.
- **What cannot be revoked again.** A mirror asked for the revocation of a version that the restore had never
  heard of. It now asks for the tombstones alone, if the files were published here. An upstream's version can be
  revoked by name, and must be, since intake could bring it back.
- **0.3.0's alarm** had the words of the new mark, but also lay on intact replicas. Telling them apart by the
  index, or by the presence of a log, would have been code for an old release. New words need none.
- **A marker cannot tell whether its last entry was confirmed.** If the leader alone had it and loses its disk,
  and the others have rebooted, signing stopped until a repair. We first thought that this had to stay, since the
  same evidence can mean a lost revocation. But writes are now confirmed only once a majority has applied them, so
  the marker also notes each entry before it is applied, and only those count. The note is a second sector, which
  0.3.0 never reads. Without it, as just after an upgrade, the log's end counts as before.

## Not done

A restore still copies every file to the replica's disk, also those that belong in the stores.
