# One verdict, and holds with owners

## The problem

Six places decided whether something was stopped: the client, the agent's judge, the listings, the
mirror's `blob`, intake and the web page. They disagreed where the catalog had no entry. A project that
a feed held passed `keel check` in any version that was never listed, which is the usual case, since
registries delete malware before the advisory appears.

A hold was one state on a leaf. The runbook's hold and release of a project overwrote a feed's hold and
then freed it. Ranges lived in intake's folder, because the catalog had nowhere to put them. Holding a
project of 100,001 files was rejected, because all entries had to change in one delta.

## Where the verdict is worked out

| Option | For | Against |
|---|---|---|
| A. Each install proves the file, its version, its project and its tombstone | A hold is one leaf, whatever the project's size. Nothing is stored twice. | Four branches for each file. The tombstone's key depends on the digest, so it takes a second round trip or a guess by the mirror, and its 256 buckets change with every revocation. |
| B. As A, with new keys in which a flag bit after the project splits off its holds | The file's own branch would prove that there are none, at no cost | Every key and the root change, so no node or client can be upgraded alone. Digests still need C. |
| C. The authority stores the outcome in each entry, with the same function | An install proves what it did before | A stop costs a write for each file, and the stored state must never drift |

With 500,000 files in 50,000 projects and 150,000 tombstones, the proof of 1,000 random files took 457
bytes a file under C, and 1,328 under A with today's branches.

We chose C. Of A only the proofs were built, and B was only thought through. What decided was that a stop must reach the same bytes
under other names, and no proof leads from a digest to its names. So entries have to be rewritten anyway,
and A would have added a second mechanism to the first.

C's two weaknesses each got an answer:

- **Size.** A sweep changes 2,000 entries in a version. Its position is a leaf of the catalog, so a new
  leader finishes it even if the writer has gone. The write is confirmed only at the end.
- **Drift.** A property test applies random stops, advisories and admissions, with sweeps of one file at
  a time too, and compares every stored state with the function's answer.

`verdict` reads the stored state where there are files, and falls back on `ruling`, the stops themselves,
where there are none. The client proves the wider leaves only then, in a second request.

## What `keel release` ends

This was later narrowed to people's holds alone: see [what a stop covers](what-a-stop-covers.md).

The first idea was that it ends people's holds and nothing else. But the manual already said that it
overrules a feed for one version. The second was "people's if there are any, else intake's". That is not
safe to send twice: a retry after a failover would free the malware that the first try had left held.

So an ended hold stays in its leaf. A version that a person has ever held, or whose project they have, never has intake's
holds ended by `keel release`; that takes `keel review --release`, which asks. The same record keeps an
advisory from holding again what a person has overruled.

An advisory's named versions lie in the project's leaf, and not in a leaf for each version. One op then
replaces all that an advisory says of a project, and withdrawing it needs no memory of what it said.

## Unlisted targets

One pulled version used to void a whole list. Recording every unlisted target would turn each typo into a
permanent revocation that reports success. Recording none would leave a pulled version's copies passing
`keel check`. We record a target where its ecosystem has an upstream and it is an exact version, and the
exit code stays 5 either way, also the second time. At first we left out internal names, of which the
catalog has every version. But their public namesakes are what a dependency confusion installs.

## The index of digests

A revocation by digest finds its entries through an index that no proof covers. One flipped bit there
made it miss a file, and cached copies went on installing.

- A second index would double the cost of every publish's slowest part.
- Having followers check the leader's delta does nothing for a single replica.
- Having clients prove tombstones is option A.

Rows that share two bytes now share a checksum, in a table of its own, and only stops test it. Looking for
the same fault elsewhere showed that a flipped bit in a leaf's key hid it from a revocation by version
too. So a plan checks a name's leaves against the root, and asks the tree before it believes an absence.

## What it costs

Planning a publish went from 16 to 29 microseconds of CPU, and a revocation by version from 30 to 72, on
a busy machine. The first version took 50 and 114, since it judged each file twice. End to end, large
writes take 1.3 to 1.5 times as long ([figures](runs-writes.md)). A cold fetch of 1,000
files did not change: 872 to 885 ms against 838 to 874, as medians of three alternating runs.

The first comparison also showed 80 MB more memory. A write kept its trial plan, and with it a version
of the catalog, until it was saved.

## Wrong guesses

- That only an active hold on the project should keep a release from overruling a feed. Then
  `keel release PROJECT VERSION` freed the malware, and the same targets in the other order did not.
- That bytes which match none of a version's files are a patched build. They may be the wheel that
  upstream pulled. Only a file with a listed name is taken for one now.
- That a project whose files are all stopped is stopped. Upstream may list others, and was never asked.
- That a fact about a release could answer for any key under it. It answered for the release's own leaf
  with the release's files, and a fetch through a lagging mirror returned each file twice. Three fault
  tests caught it.
- That bytes under several names have the gravest of their states. A manifest that a held and a revoked
  file share would have been erased from the replicas. They have the mildest, unless they are stopped
  themselves.
- That every stop makes a record doubt something. One of a version that was never listed has no digest to
  doubt, so the agent now rechecks what its caches bundle at each new version.

## When an overruled range changes

Ranges were compared for equality, so a narrower one counted as new. Each new range is now cut by the overruled ones, and only the
rest is held. Doubt holds: a bound that cannot be compared, a record that comes to name every version, and a version that is newly listed,
which may be a release from after the decision. No range can start just after a version, so the inclusive end of an
overruled range is held again if the range grows past it.

At first a version that was newly listed inside an overruled range with an end stayed free. That failed twice, since the ended hold
narrows with its record, and so cannot tell an end that the person saw from a later one. Keeping the open range would free what a range
grows back over, and noting the difference takes a new field in every hold. So every newly listed version is held, as in 0.3.0.
