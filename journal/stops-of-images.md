# Making a stop of an image reach all of it, at any size

## The problem

Independent testers showed twelve ways in which a stop of an image reached too little or too much. The worst deposed every leader. [The first design](images-in-the-catalog.md) derived each state
in one step, and four pieces of code each had their own idea of what an image contains.

## Stored or derived

| Option | Why not, or why |
|---|---|
| Store every hold on all that it reaches | Reasoned about only. Holds of earlier releases would need a migration, and an older leader would leave the copies behind during an upgrade |
| Derive all of them, across repositories | A tombstone replaces the holds on an index's bytes, so revoking one platform would still free the other. Nor would a platform that is in no repository see the hold |
| **Derive holds on names, and store holds on bytes** | A name's leaf outlives a revocation. On bytes, a hold already had an origin, `via`. No format changes |

A token's rights and the preview come from what the plan has changed, so no second walk of the graph can differ from the first.

## Reading an index

Admitting an index in order to read it fails where it matters: in a held repository, and below the minimum age. A new op for links alone would have left them unreachable by digest.
Intake lists the manifests as `SEEN`, as it does a package's files. They are then indexed and marked, and need no bytes. It reads every entry, since a descriptor's type is the publisher's word.

A digest that nobody can read may be a layer. Revoking it could destroy unrelated images, and doing nothing would leave the bad image running. So it is held.

An index that is revoked by its bare digest, before anybody has its bytes, cannot be read at all. Asking each upstream repository for each unknown tombstone would be 150,000 requests a repository after one large revocation,
and would still miss a platform that was copied without its index. So it is read when it first appears: by a tag, by its digest, or in a refused push. The pusher sends the bytes, since their word for what
it has would let them hold any digest. Until then its platforms can be pulled, and that stays a known issue.

## Linear marking

A blob is allowed while one manifest that has it is. Looking for that manifest from the start is quadratic, since a sweep stops them in the same order. We first meant to put every widely used blob off
to the end, but `--all-versions` is one step for each image, and each would then have taken a version of its own. The search now starts just after the manifest that was stopped, and wraps around.

10,000 images on 20 shared layers, planning only, in seconds. The machine had a load of about 100 on 32 cores.

| | Versions | In all | The longest |
|---|---|---|---|
| Hold a layer | 59 | 25.2 | 0.75 |
| Hold the repository | 60 | 26.2 | 1.26 |
| Release it | 45 | 6.7 | 0.40 |
| Revoke a layer | 59 | 17.2 | 0.54 |

That is too near the election's timeout of 1 s, so a manifest now counts for about twice as much of a version's budget.

The same images on three real replicas, at a load of 55, once each: holding the repository took 30.5 s, holding a layer 32.7 s, their releases 9.3 and 9.6 s, and revoking a layer 32.3 s.
Each took about 90 versions, and the leader stayed in its first term. One more push to that repository took 0.46 s.

The model test runs with budgets of 2 to 13 files too. That found a fault at once: a sweep resumed at a manifest's key, while the index of digests has the key of its version, which sorts before it.
So each pause skipped one image.

## Indexes that are read late

The first model pushed each image whole, from the bottom up. An upstream's manifests come from the top down, and an outage can put any stop between two of them. A second model (tests/images/test_late_reads.py)
reads them in any order. It failed for 42 of 300 seeds, just after the testers' two cases had been fixed:

- A held index that is found to have a revoked platform gets a tombstone as it is read, which replaced its holds before they were passed on.
- The hold that stands for a late index's revocation ended at a revoked inner index.

With those fixed, 3 seeds failed. A revoked index cannot show that its bytes are held, so the release of its digest also ended holds on its names. Its platforms' holds now show that. Those seeds stay in the test.
