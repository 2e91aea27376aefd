# What pruning may take

## The problem

0.6.0 ranked a project's versions by the second in which each was saved, and kept the first N that were not held. Testers found eleven ways in which
that deleted a current release or the only copy of a file, each with exit 0. The seeded model had passed, since it had no prune in it.

All had one cause: pruning deleted whatever it had no reason to keep. Now it deletes only what is shown to be superseded or replaceable.

## Superseded

`ecosystems/counting.py` says how each ecosystem's users count, and `authority/serving/superseded.py` ranks.

| Option | Why not, or why |
|---|---|
| Rank by version number alone | A backport would go first, and builds that are named by commit have no order. It also breaks what 0.6.0 documents |
| Keep the newest N by date and the highest N by version | Safe, but up to 2N stay, and a person cannot tell which |
| Take any publishes that are seconds apart for one command | A script that publishes 2.0 and then a backport looks the same |
| **Mark what one command saved** | Chosen. An imported file has `inspected`, and the log's line of a large publish says that it is a part. Neither is a new format |

Imported dates are not always true either: `cp -r` dates a folder in the order of its names. So imported dates that are at most 30 s apart count as one.
The 30 s are a guess, for copying about 3 GB. A wrong guess costs little, since the highest release stays in any case.

A publish in the midst of such versions may have come during one import or between two. Taking it for the first deleted a second import's releases, so now only what both readings supersede goes.

We first counted a Maven snapshot as one version like any other. Three branches' snapshots then pushed out three releases, so a snapshot takes no release's place.
We also first kept only a kept version's last build. That deletes `+cpu` for `+cu118`, and one platform's classifier for another's, so builds only compete within a variant.

What a folder import or a large publish saved under 0.6.0 has no mark. It goes by date as before, but for the release that a plain install takes.
Go's retractions are read from the replica's disk, so a retracted version still counts if the highest go.mod has moved to the object stores.

## Replaceable

A name on upstream's page showed nothing: the link can be dead, and a page without hashes hides a rebuild. Intake now downloads and compares,
and only for a large file with a stated hash makes do with its length. A comparison can outlast a query, so the asker is told to ask again.

An answer at the prune says nothing of a week later. Intake's polling saw removed packages, but no image, dead link or rebuild. So the leader asks again just before it frees.
Nothing remembers a yes, since the second question exists to be fresh. **Cost:** up to three downloads of each pruned copy: for the prompt, after it, and at the freeing.

## After a restore

A node that was left out may know of an undo. Waiting for `keel admin take-over` was proposed, but the manual has operators run that at once, while the node is still away,
and a cluster without stores or webhooks never needs it. So the restore notes whom it left out, and the leader frees nothing until each is back or removed.
The keeping time also starts again, for an undo that no node knows.
A tester then lost an undo with no restore at all, by starting every replica from a snapshot. So after any start, freeing also waits for the mirrors to take a beat.
