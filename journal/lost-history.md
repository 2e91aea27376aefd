# When more disks are lost than the log can survive

## The problem

If a majority of replicas return with old disks, nothing inside the authority can tell. It would
sign a catalog without the latest revocations, and fresh clients would believe it. Only the mirrors
still hold the proof: a signed beat that the authority no longer knows.

## Noticing

A mirror shows its newest beat to a replica before each attempt to follow it. A false alarm stops
every install within 90 s, so the rule has to be one-sided.

The first version compared the beat with the replica's catalog, and on a conflict ran an audit: a
sound catalog meant lost history. Reading it again showed a hole. Damage that a later write has
overwritten leaves a sound catalog with a wrong chain of records, so one flipped bit on one replica
could have stopped the whole authority. Now a replica compares only with history that a majority has
signed, and one that is outvoted on the same entry reloads its catalog whatever the audit says.

A beat beyond the log goes to the leader, which commits an entry before it judges.

Until a mirror reaches it, such an authority does sign. Writes confirmed meanwhile are a second
branch of history.

## Repairing

- **Adopting the newest mirror's catalog** was the plan. It loses the revocations of the second
  branch, and leaves mirrors that followed that branch stuck on a conflict.
- **Merging**, which we do: the highest version is the base, leaves that it lacks are added, and the
  stricter state wins. A bulk load carries no records, so an old catalog cannot be told from another
  branch, and a hold that was released comes back. `keel repair` lists those.
  ([Later](never-lose-by-recovering.md), the audit log came to tell them apart.)

A client may have seen a higher version than any node still has, and a backup may be restored twice.
So the new version and index are not "the highest found, plus one", but the time in milliseconds.
No chain of records leads there. That reuses what exists: mirrors get 410 and load the catalog, on
whichever branch they were, and clients drop their facts. The cost is versions of 13 digits.

A restore is a copy followed by the same repair, so it keeps revocations made since the backup if
any mirror knows them.
