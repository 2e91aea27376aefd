# Writes that take long

None of these options was measured for speed. They were judged by reading, and by each bug's script.

## A shared sweep

Two holds of one project take turns at one sweep, and each named the last version that it had changed itself. A job now notes the sweeps
that it has waited for, and names the version that last wrote their settings. A later sweep of the same target can make that too late, never too early.
A revocation that was sent again did not wait for the sweep of its copies at all, and now does.

## An id that is forgotten

A leaf is never deleted, so writes' ids share 4,096 lists of 16. Longer lists would only move the limit. A repeated attempt now names a
version from before the first. If all 16 ids of its list are later, its own may have been pushed out, and its fate is unknown.

The first try put that version in the ticket, believing that 0.3.0 drops trailing fields. It refuses the whole write, which
`test_an_outdated_file_revokes_while_either_other_replica_is_down` showed. A leader now says that it takes the field.

## The implied `latest`

A tag other than `latest` has to write down the version that was implied before. Reading the project for that took longer than a leader
may be silent. Keeping the highest version in the project's leaf would be a new format. So the project is read in time slices while the
write is checked, and the step that saves it reads only the deltas since. Removing a tag read the whole project too, to find one file.

## A slow link

A body had 30 s in all, and its sender counted none of it as progress. Splitting a list would change what "nothing was saved" and a second
person's limit mean. So each part of a write's body has 30 s, and feeds the sender's watchdog. The ticket would then have expired on the way, so it
is the message's last field, and is made when the rest has been sent. `TCP_NOTSENT_LOWAT` keeps the kernel from taking megabytes at once.

## Not fixed: a publish of over 2,000 files

It is checked whole and saved in parts, so a rival in between leaves it half done. Nothing was built.

| Option | Against |
|---|---|
| Upload all, check again, then save | It only narrows the gap, and the replicas' disks must hold all the bytes before any goes to a store |
| The leader reserves the names | A new leader lacks them, a revocation in between must still win, and a publish that was given up blocks its own repeat |
| Save the files hidden, and show them with one leaf | Sound, but an install proves only the file's own entry, so it is a new format for every client |
