# What intake has saved, and what may keep it waiting

An independent tester found twelve bugs. Most had one of two causes. Intake took its own copy of the catalog for the whole truth, and
believed that it was the only writer. Or it tied a stop to other work, which could hang or be refused. The options below were weighed by
reading, and only the chosen ones were built.

## Whose record is newer

| Option | |
|---|---|
| Store each record's `modified` in its hold | Exact for one feed, but two feeds date one id differently, an ended hold leaves nothing to compare with, and every client reads that leaf |
| Catch up before each comparison | Needed, and enough for a write in doubt. But a node can stall between comparing and writing |
| Put right whatever another node changes | Malware installs until the next reading, and two nodes that disagree undo each other for ever |
| **Date the reading by the catalog's version** | Holds already have `since`. The leader only adds to a hold that has changed after the reading began |

The last three are combined. Putting right only ever adds, so two nodes that disagree settle on what either names. It covers what the date
cannot: a later reading that got an older copy from a cache, and a leader of 0.3.0. In that case the version does install until the other
node's next reading. The other way round, a stalled node can hold again what was withdrawn, until it or a restarted node reads the feed.
That is the safe side.

The date was first a last field of `Advise`, on the guess that a default is left out of the encoding. It is not, for records that are
encoded as arrays, and 0.3.0 refuses the longer array. So it is an op of its own, and an older leader gets the plain one.

## A node that cannot follow the catalog

The lead that an intake node which is stale after a restore places no holds was true. It never saw the restore, and waited for ever
for its next write to come back. Now it sends every record once, unfiltered and dated so that it only adds, and then each new one. When it
follows again it compares them all. `test_an_intake_that_is_stale_after_a_restore_still_places_holds` shows it. A full disk of intake's own
leads to the same state. It costs one write of the whole feed, which changes nothing where nothing was lost.

## Requests that hang

A shorter timeout would fail slow upstreams for good. More lanes only raise the number of silent addresses that it takes, and all of intake
shares 32 connections for pages and 32 for files. So requests take turns (`work.Turns`): a request ends the oldest one once that
has had a few seconds, but one that has failed slowly before waits for a free turn, and so can run to its end. At first every second try
waited, which would have put a file that met one 503 behind all that hang. Many silent addresses ahead of a new one still
delay it: by 2 s for each 8 records, and 5 s for each 16 tarballs. A project's files go 20 at a time, and a test failed once in three runs when
the revoked one was not among the 20 that a shuffle chose, all of which hung. So revoked files go first. A held one can still wait 84 s for
each 20 hanging files of its own project.

A 404 while a digest is sought could be checked by a witness. But a cached page that lacks one version needs another try anyway, so there
is only that.

## An import that is run again

Nothing records which versions an interrupted run brought, and a tag that is behind looks like one that was moved back here. Saving the tag
with its version leaves nothing to record.

A notice that was taken back needed a mark. A new field would change every release's leaf, and `flags` makes the migration from format 1
take it for an advisory. `reason` is read only for a stopped release, so it carries the mark.

## A large feed

An independent tester ran `python -m bench.feed` (220,000 records) once before and once after these fixes, side by side on two cores each, at a load of about 100.
The first admission came after 139 s before and 117 s after. After a restart it came after 22 s before and 27 s after. That shows no large change, and is too noisy to show a small one.
